#!/bin/bash
# kit.sh FOLDER: installs the libraries of the cell benchmark's programs there. Every user must be able to read it.
# The programs themselves are Debian's: gcc nginx nodejs postgresql-15 python3 redis-server sqlite3 xz-utils zstd.
set -euo pipefail
/usr/bin/python3 -m pip install --quiet --target "$1/python" flask gunicorn numpy opentelemetry-distro \
  opentelemetry-exporter-otlp-proto-http opentelemetry-instrumentation-flask
npm install --silent --prefix "$1" express@4 ioredis pg @opentelemetry/api @opentelemetry/auto-instrumentations-node
