#!/bin/bash
# Compresses text with zstd, and unpacks it again.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { zstd -q -9 --single-thread <"$inputs/rows.csv" | zstd -qd; }
repeat
