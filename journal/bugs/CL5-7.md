# CL5-7: with two targets, a stall went unnoticed until the loosest had passed

**Found by** a model tester.

**How it showed.** Under `p99 under 100 ms and p99.9 under 10 s`, a service answered nothing for 9 s. It stayed `holding`, and batch work was throttled only afterwards.

**Cause.** As in [CL5-2](CL5-2.md), the port knew only the loosest target.

**Fix.** While a task answers nothing, requests that are 0.4 s past the tightest target are told of as reminders. Each still gets its own verdict later.
Calling every request overdue at the tightest target was rejected: it gets one verdict, so the controller would never hear that it missed a looser one.

**Test.** `targets::a_stall_is_told_of_before_the_looser_target_and_its_requests_keep_their_verdicts`, seen to fail with the loosest target in the tightest's place.

**Limits.** While other requests are answered, or where the agent may not read packets, the controller hears of a slow one only when it ends or passes the loosest target.
