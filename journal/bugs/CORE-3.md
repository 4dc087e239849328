# CORE-3. Writes were planned without an entry that could still commit

**Found by** a model tester.

**How it showed.** The followers' disks stalled for 7 s. A write got 504, and the next was planned as if it were not in the log. Both
committed: an acknowledged stop was undone, and `If-Match` was ignored. With no client at all, a scheduled run started four times (CORE-13).

**Cause.** A proposal gave up after 5 s, and its lane went on to its next turn on the applied ledger. The ledger checks only some of what
a plan rests on. Reading showed a second way in: a draft was proposed in whatever term the server led by then, so a leader that was
paused, deposed and elected again could commit a plan from before another leader's writes.

**Fix.** Both lanes use `Consensus::propose_in`, which has no time limit. It returns with the outcome, or when the term is over, and Raft
itself refuses it in any other term. The route, and no longer the lane, times the client's 504.

**Test.** `consensus/tests/slow_commits.rs` holds a command for an hour of the caller's clock, which fails with the old time limit. It also
cuts the leader off, hands over and shuts down, each during a commit. `failed_commit.rs` lets the disk fail during one.

**Cost.** A 504 comes 6 s after the write was queued, where it took 5 to 9 s. No commit is later, since none could pass the stalled one. [Timings](../cost-of-correctness-fixes.md).
