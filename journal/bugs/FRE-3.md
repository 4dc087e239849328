# FRE-3: a host that has lately moved is slow to leave a relay that reaches no leader

**Found by** a model tester, with the promise checker on seed 254534. It was traced from the record, the logs and the code, and was not repeated on a cluster.

**How it shows.** The relays stuttered for 5 s. Then r2 reached only s1, which was cut off from its peers. Two healthy hosts went unheard by the majority for about 7 and 8 s, though r1 reached the leader.
One held two of a job's three replicas, which were withdrawn for 4.5 s. The servers judged rightly by what they could hear. The manual says that a host leaves such a relay within a few seconds.

**Cause.** A host waits 3 s before it leaves a relay with no leader (`LEADER_PATIENCE`), but counts as silent after 2.2 s. So this double cut withdraws its endpoints briefly in any case.
The rest is most likely `Backoff`, as in [CK-20](CK-20.md). The pause doubles after every dial that reaches a port, even one that is answered at once. After four moves, a search that first tries another leaderless relay waits 4.8 to 7.2 s for its second dial.
The times fit, but the logs do not show dials.

Two more short lists, late in the run, followed pauses of each relay in turn. Hosts fell silent then too, and no quorum could commit their reports for 6 s.

**State.** Open. The doubling protects overloaded relays, and the wait keeps a fleet from dialling at each election. Neither was changed, since that needs a test of a large cell under overload.

**Test.** `moves_that_were_answered_at_once_do_not_slow_the_next_search`, in `crates/core/feed/src/backoff.rs`, is expected to fail.
