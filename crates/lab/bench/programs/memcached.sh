#!/bin/bash
# memcached.
exec memcached --listen="$TAILBOUND_HOST_ADDRESS" --port="$PORT" --threads=2
