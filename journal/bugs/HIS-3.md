# HIS-3: a join of two histories refused the resends that would have mended it

**Found by** a model tester. It came with the fix of [K4](K4.md), and was never released.

**How it showed.** Two hosts of one service were each heard by one side of a split, left, and returned with all that they had kept. Every
server ended with 190 of 300 requests.

**Cause.** The join named both sides' deltas but kept only the fuller of two cells. It then counted as the fullest history, so the peers
took it, and all refused the resends.

**Fix.** If both sides have deltas of one job that the other lacks, the join claims no more than the copy did. The peers keep theirs,
resends make those whole, and the server that joined copies again.

**Test.** `splits::hosts_that_return_after_two_sides_were_joined_make_every_replica_whole`. It was seen to fail without the fix.
The tester's script, with and without an emptied server, now passes.

**Cost.** If those hosts never return, what only the joining server had stays on it alone. The others' coverage shows it.

**The remainder.** A host's jobs were taken from its last word, so a task that had ended was overlooked. A roster now remembers its jobs for a day.
In such a join, a cell that differs between the two sides expects the tasks of both, so its coverage is below 1 on every server that copies it, until a whole history replaces it.
The test is `owing::a_join_claims_no_deltas_whose_requests_it_lost_although_their_tasks_have_ended`.

**Left.** If every server that could still count the resends is lost, the joined cells stay partial. Two merged sketches cannot be taken apart.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
