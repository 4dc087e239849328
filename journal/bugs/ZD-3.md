# ZD-3: a sick replica elsewhere fails the wait of a healthy drain

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** A start-first successor took 90 s, within its `warmup`. `--wait` exited with 4 after 60 s, and named a replica on another host. The drain then ended by itself.

**Cause.** `obstacle` names any replica that is down, though a start-first drain needs no turn.

**Fix.** Only a job that stops first is blocked by a replica in another place.

**Test.** `stalls::a_replica_that_is_down_elsewhere_blocks_no_drain_that_starts_first`.
