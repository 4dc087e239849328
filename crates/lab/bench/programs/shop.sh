#!/bin/bash
# A front end in Node.js, traced by the official instrumentation.
exec node --require @opentelemetry/auto-instrumentations-node/register "${0%/*}/shop.js"
