#!/bin/bash
# Builds a large index in Node.js.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { node "$here/index.js" "$inputs/rows.csv"; }
repeat
