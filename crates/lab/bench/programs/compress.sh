#!/bin/bash
# Compresses text with xz.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { head -c 1000000 "$inputs/rows.csv" | xz -6; }
repeat
