#!/bin/bash
# Compresses text with gzip.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { head -c 12000000 "$inputs/rows.csv" | gzip -6; }
repeat
