# Judging the controller

**Decision.** A change to the controller is scored on modelled hosts (`crates/lab/judge`) and then run on real programs. The judge was
written first, and scored 0.1.0's search before that was deleted (f054d96; the three `short-*` families were scored on a patched copy).

It has 42 families of 6 cases. Four of each are for tuning, and two were first looked at after the design was fixed. The rivals
are static priority with the floor, and the best fixed caps that a sweep finds. Two families replay the noise of real services (`recorded.csv`).

**Why.** The earlier tests each pinned one rule, so each new failure got another rule. On the judge that search breaks 37% of windows
beside a shared lock, and 35% on a host that stalls when full.

**What it misses.** It ranked the [estimator](estimator.md) well above 0.1.0, and real programs did not. Its services mostly have slack when
alone, while real ones with a target of twice their own tail often miss it alone. The two recorded families are its weakest, and
should have counted for more. No test compares the scorecard, since a run takes 3 minutes of CPU time.
Four later families (`restless`, `no-room`, `swamped`, `cache-restless`) have services that miss their targets alone. 0.1.0 was not scored on them.
Their jobs arrive at full speed, so they still miss what the floor does to a real job that starts under it.
