# SPEC-14: a server could not rejoin while commits took over a second

**Found by** a model's review of the code.

**Cause.** A restarted server asked the leader for an entry, gave up after 1 s and asked again. Each request left an entry, a task and a socket on the leader.

**Fix.** One request stays open beside the roll call until it is answered, the leader changes or 30 s have passed. The leader gives up at the same time.

**Test.** `a_rejoin_waits_out_a_slow_commit_and_adds_one_entry`, which fails with the old limit of 1 s. A first test passed with that limit too, and was replaced.

**Cost.** None.
