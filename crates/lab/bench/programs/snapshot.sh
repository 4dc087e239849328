#!/bin/bash
# Stores a tree of files in a new Git repository, with a flush for each object.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() {
  rm -rf tree && mkdir tree && tar -xf "$inputs/tree.tar" -C tree --no-same-owner
  git -C tree init -q --initial-branch=main
  git -C tree -c core.fsync=all -c core.compression=0 add . && git -C tree write-tree
}
repeat
