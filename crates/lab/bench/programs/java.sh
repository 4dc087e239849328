#!/bin/bash
# The Java service that is named, which kit.sh has built.
exec java -Xms128m -Xmx128m -Xmn16m -XX:+UseSerialGC -XX:-UsePerfData -Dsun.net.httpserver.nodelay=true \
  -Dsun.net.httpserver.idleInterval=600 Services "$@"
