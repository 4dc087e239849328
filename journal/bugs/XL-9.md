# XL-9: clients that cancel bring refusals on a service that was never late

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Twice the promised rate, at a service with no limit of capacity that always takes 70% of its target. A third of the clients leave at 60%.

**Expected.** Nothing is refused.

**What happened.** 2,150 of 4,800 requests were refused. The report had no late request, and only 65 a second were answered. 3 of 3 runs, and 3 controls passed.

**Cause,** from reading the code. `core/routing/src/limiter.rs:192`. A caller that leaves after half of the target counts as late, and its request stays open for four targets.

**Open.** [Its test](../../tests/known-bugs/moves/xl-9-cancelled-requests-bring-refusals.py) is expected to fail.
