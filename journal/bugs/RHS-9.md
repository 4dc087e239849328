# RHS-9: a launch on a frozen volume disk stops the agent

**Found by** a model tester. The fix of [BOP-22](BOP-22.md) caused it, and [RHS-1](RHS-1.md) mended only a replica's end.

**Cause.** `Replica::note` deletes a mark on the supervisor's thread. Other jobs' tasks are not restarted until the disk thaws.

**Fix.** Other threads now do a launch's writes to the volumes' disk (`volumes/opening.rs`), and those of an adoption and of a new epoch, which had the same fault.
A task does not end while one is under way. A launch that is given up puts the mark back.

**Test.** `adoptions_and_launches_on_a_frozen_volume_disk_hold_up_no_other_job`.

**Cost.** While such a write waits, the host neither deletes nor reports volumes.

**Not covered.** The supervisor still reads from that disk, so a disk that stalls reads too holds it up. So does a freeze when `.tasks` or `.groups` must be written again.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
