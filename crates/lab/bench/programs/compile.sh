#!/bin/bash
# Compiles and runs a C program.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { gcc -O2 -pipe "$inputs/program.c" -o program && ./program; }
repeat
