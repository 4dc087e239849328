# XS-6: A promise is carried to only 64 of the jobs down its chain

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `front` calls nine services, and each calls eight of its own. The last of those 81 promises 2 requests a second, and is asked for 5.

**Expected.** `front` is on probation, as it is when the chain has 45 jobs.

**What happened.** `front` was `holding`, and listed 64 jobs with no word of the rest. Shown in 2 of 2 runs. The control passed twice.

**Cause (read).** `reach` skips every job after `MAX_LINKS` (`core/planner/src/chain/verdict.rs:10`), and the state and the refusals use that same list.

**Open.** [Its test](../../tests/known-bugs/cells/xs-6-chain-ends-after-64-jobs.py) is expected to fail.
