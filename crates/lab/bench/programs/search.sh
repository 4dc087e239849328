#!/bin/bash
# The lab's own service that is bound by the processor's cache.
exec "${0%/*}/tailbound" lab service --kind cache --work 40us --bind "$TAILBOUND_HOST_ADDRESS"
