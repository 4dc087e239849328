#!/bin/bash
# Multiplies matrices, and sweeps arrays far larger than any cache.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
OPENBLAS_NUM_THREADS=1 python3 "$here/matrix.py" "$units" | relay
