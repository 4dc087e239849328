#!/bin/bash
# The Python service that is named.
exec python3 "${0%/*}/api.py" "$@"
