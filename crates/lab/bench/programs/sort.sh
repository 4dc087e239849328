#!/bin/bash
# Sorts a table in memory.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { sort --parallel=1 -S 200M -t, -k3,3 -k2,2n "$inputs/rows.csv"; }
repeat
