# BOP-12: a replica that was stopped at the upgrade started with one of two volumes empty

**Found by** a model tester, at 273a428. It is what [OPS-12](OPS-12.md) had left.

**How it showed.** A job with two volumes last ran under c88506b, which kept no notes. One volume's folder had gone, and the replica started with it empty.

**Cause.** A volume with no note and no folder was taken for a new one, even where no volume had a note.

**Fix.** In a used folder without notes, a volume that is absent counts as missing. The ledger's list of names was no help: it gains a name when a task is placed,
before the host has made that volume.

**Test.** `a_volume_of_the_last_release_is_used_and_from_then_on_missed` in `volumes/replica.rs`, which had asserted the wrong answer.

**Cost.** A job that gains a volume at its very first start since c88506b waits for the steps that `status` gives.

**Left.** A volume that has gone by that first start, and that the job does not name then, starts empty if its name comes back.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
