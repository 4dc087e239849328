#!/bin/bash
# Unpacks an archive, and flushes it to the disk.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() {
  rm -rf tree && mkdir tree
  for _ in 1 2; do tar -xf "$inputs/tree.tar" -C tree --no-same-owner && sync tree/*; done
  cat tree/* | cksum
}
repeat
