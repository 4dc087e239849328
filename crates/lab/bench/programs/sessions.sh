#!/bin/bash
# A Python service that keeps its state in memcached.
exec python3 "${0%/*}/sessions.py"
