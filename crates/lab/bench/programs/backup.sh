#!/bin/bash
# Copies a file to the disk several times, and reads the last copy back.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() {
  for _ in 1 2 3 4; do dd if="$inputs/image" of=copy bs=4M conv=fsync status=none; done
  cksum <copy
}
repeat
