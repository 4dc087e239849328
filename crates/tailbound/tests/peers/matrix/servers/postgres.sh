#!/bin/sh
set -e
PATH=$PATH:$(echo /usr/lib/postgresql/*/bin)
initdb --no-sync --auth=trust --username=postgres data
if [ -n "$TLS" ]; then
  install -m 600 "$TLS/key.pem" data/server.key
  install -m 600 "$TLS/cert.pem" data/server.crt
fi
exec postgres -D data -p "$PORT" -k '' -h 127.0.0.1 -c shared_buffers=16MB -c max_connections=60 ${TLS:+-l}
