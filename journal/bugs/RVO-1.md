# RVO-1: `--unused` deleted a source that had changed since the checksum that its copy matched

**Found by** a model tester, on unreleased work. The loss of the source is fixed. The start on the earlier checksum is **open**.

**How it showed.** The source was changed and `volume move` repeated, while the new host read its copy and its relay stalled. The replica started without the change, and `--unused` deleted the source.

**Cause.** The ledger took any start for proof that the copy matched the last reading.

**Fix.** If a move is repeated while a task has the earlier checksum, the source becomes a plain spare. It is still read and compared, but only an order that names it deletes it.

**Test.** `unused_leaves_a_source_that_was_read_again_while_a_task_had_its_earlier_checksum` in the planner's `volume_orders.rs`.

**Cost and limits.** The source is kept even if the host did hear of the new order in time. To tell the two apart, the host would have to report which reading it compared with, which was not tried.
A further repeat of that move is no longer refused once the host has accepted the copy.
A host that has not heard of the order can still start the replica, so the manual says to stop the job first. That race has no expected failure.

**Why the race stays.** The host could ask the servers again before it launches. But a copy that matches the earlier checksum may start at any moment before the move is repeated, with the same outcome.
Only stopping the job first rules that out.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
