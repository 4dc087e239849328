#!/bin/bash
# Compresses text with bzip2.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { head -c 10000000 "$inputs/rows.csv" | bzip2 -9; }
repeat
