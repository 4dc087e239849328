#!/bin/bash
# Fills a buffer far larger than any cache, again and again.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { dd if=/dev/zero of=/dev/null bs=128M count=48 status=none; }
repeat
