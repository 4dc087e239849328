#!/bin/bash
# The Go service that is named, which kit.sh has built.
exec go-services "$@"
