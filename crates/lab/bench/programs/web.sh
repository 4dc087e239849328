#!/bin/bash
# A Node.js service that looks rows up in a table.
exec node "${0%/*}/web.js" "$@"
