# RL5-2: `--unused` deleted a found folder because an empty home had a higher number

**Found by** a model tester, who tried to break the fix of [OP5-1](OP5-1.md). The bug is older.

**How it showed.** After a restore and `resume --force`, the job was applied on another host and never got a process. Its old host returned, and `--unused` deleted the only data.

**Cause.** A higher number was taken for newer data.

**Fix.** `--unused` takes no folder that was merely found. The comparison is gone.

**Test.** `volume_orders::and_one_with_a_lower_number_than_a_home_that_may_be_empty`, seen to fail without the fix.

**Cost.** Every found folder must be removed with `--replica` and `--copy`.
