# RL5-4: a host without its volume disk does not say when its forgotten tasks have ended

**Found by** a model tester. The fix of [OP5-2](OP5-2.md) made it reachable without a restore, and it is open.

**How it showed.** A host rebooted without its volume disk while it stopped a task that had been given up, and stayed `draining` with nothing running. If the disk goes earlier, it is `drained` while the task runs.

**Cause.** The flag travels in the report of its folders, which is not made without the disk.

**Fix.** Not tried. The flag needs a report of its own. OP5-2's fix stays, since this takes a missing disk as well.

**Test.** `moves/rl5-4-draining-without-the-volume-disk.py` in `tests/known-bugs`, expected to fail.
