#!/bin/bash
# Redis, in memory only.
exec redis-server --bind "$TAILBOUND_HOST_ADDRESS" --port "$PORT" --save '' --protected-mode no
