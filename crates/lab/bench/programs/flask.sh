#!/bin/bash
# The Flask application that is named, under gunicorn, traced by the official instrumentation.
exec opentelemetry-instrument gunicorn --pythonpath "${0%/*}" --threads 8 --keep-alive 600 \
  --worker-tmp-dir /dev/shm --bind "$TAILBOUND_HOST_ADDRESS:$PORT" "apps:$1()"
