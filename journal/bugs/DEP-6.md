# DEP-6: a drain moved a stop-first successor for ever

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** One that exited was moved 29 times in 40 s.

**Cause.** A replica counted as untried if it started after the last move, as every stop-first one does.

**Fix.** A replacement is moved at most once. After the old replica has gone it moves only if it keeps exiting, so a slow start is never begun again.
The first fix moved none after that, which left a successor on a host at which it could not start.

**Tests.** `turns::a_drain_lets_a_stop_first_successor_take_its_time`, seen to fail without the fix, and `a_stop_first_successor_that_fails_by_its_hosts_fault_is_tried_on_another`.

**A successor that ran but never turned ready** still stayed on its host. It now moves once too, at the deadline of a rollout, and a drain that stays blocked fails its wait.
The test is `stalls::a_stop_first_successor_that_never_turns_ready_is_tried_on_another_host`. The first test above asserted the old rule, and is now `a_drain_moves_a_stop_first_successor_only_once`.

**Cost.** A replica that needs over 60 s beyond its `warmup` to start begins again once.
