#!/bin/bash
# Compiles a Java program.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { javac -J-XX:+UseSerialGC -J-XX:-UsePerfData -J-XX:TieredStopAtLevel=1 -d . "$CLASSPATH/Services.java" && cat Services.class; }
repeat
