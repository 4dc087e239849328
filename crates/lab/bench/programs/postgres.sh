#!/bin/bash
# PostgreSQL, on a copy of the prepared database.
data=${VOLUME_DATA:-.}/database
[ -d "$data" ] || { cp -r "${0%/*}/../inputs/database" "$data" && chmod 700 "$data"; }
exec postgres -D "$data" -h "$TAILBOUND_HOST_ADDRESS" -p "$PORT" -k '' -c max_connections=200
