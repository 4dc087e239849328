#!/bin/bash
# typecheck.sh FOLDER: type-checks the lab's programs that are not Rust, with the checkers installed in FOLDER.
set -euo pipefail
programs=$(dirname "$(realpath "$0")")/programs
admission=$programs/../../admission/programs
mkdir -p "$1" && cd "$1"
python3 -m pip install --quiet --upgrade --root-user-action ignore --target python 'mypy==1.18.*' flask 'numpy<2.4'
PYTHONPATH=python python3 -m mypy --strict "$programs"/*.py
PYTHONPATH=python python3 -m mypy --strict "$admission"/*.py
npm install --silent --prefix . typescript@5.9 @types/node@20 @types/express@4 @types/pg ioredis@5
cp "$programs"/*.js "$admission"/*.js .
npx tsc --allowJs --checkJs --noEmit --strict --skipLibCheck --module node16 --target es2022 ./*.js
go vet "$admission"/server.go
go vet "$programs"/services.go
javac -Xlint:all -Werror -d java "$admission"/Server.java "$programs"/Services.java
