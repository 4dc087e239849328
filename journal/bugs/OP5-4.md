# OP5-4: after a restore, a `restart` let `--unused` delete replicas that were added after the backup

**Found by** a model tester, who tried to break the fix of [VOL-5](VOL-5.md).

**How it showed.** A job grew from one replica to three after the backup. After the restore and a `restart`, `--unused` deleted the data of two.

**Cause.** Any version since the restore was taken for the operator's word on the count. A restart only repeats the backup's, and a rollback may return to it.

**Fix.** The ledger notes that `apply` or `scale` gave the present count. A restart keeps that, and a rollback or restore clears it.

**Test.** `volume_orders::unused_spares_replicas_that_may_have_been_added_after_the_backup` now restarts first, and was seen to fail without the fix.

**Cost.** One more field in disk format 3. See also [RL5-1](RL5-1.md).
