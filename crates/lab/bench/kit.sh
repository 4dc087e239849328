#!/bin/bash
# kit.sh FOLDER: installs and builds what the benchmark's programs need there. Every user must be able to read it.
# The rest is Debian's: bzip2 default-jdk-headless gcc git golang haproxy memcached nginx nodejs npm openssl perl
# postgresql-15 python3-pip redis-server sqlite3 xz-utils zstd.
set -euo pipefail
programs=$(dirname "$0")/programs
/usr/bin/python3 -m pip install --quiet --target "$1/python" flask gunicorn numpy opentelemetry-distro \
  opentelemetry-exporter-otlp-proto-http opentelemetry-instrumentation-flask
npm install --silent --prefix "$1" express@4 ioredis pg @opentelemetry/api @opentelemetry/auto-instrumentations-node
go build -o "$1/bin/go-services" "$programs/services.go"
javac -d "$1/java" "$programs/Services.java"
cp "$programs/Services.java" "$1/java"
