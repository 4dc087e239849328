# ZD-2: a best-effort singleton blocks a drain for ever

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** A service held a lock while it ran. Its successor could not start until it stopped, and it was not stopped until the successor was ready.

**Cause.** The fix of LST-5 gives up only on a successor that is queued. One that is placed is awaited with no limit, and is not tried on another host.

**Fix.** The old replica stops once its successor has had a rollout's deadline. A singleton is so drained more slowly than in 0.6.0, and serves meanwhile.

**Test.** `stalls::one_whose_successor_waits_for_it_stops_at_the_deadline`.
