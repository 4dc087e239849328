# VTE-3: a restored cluster shut out servers of 0.4.0

**Found by** a model tester, in the fix of [RUP-1](RUP-1.md). It was never released.

**How it showed.** They could not read the snapshot, if the backup was saved during an earlier restore.

**Cause.** A new field of the ledger was set at cluster version 1.

**Fix.** It is set only from version 2, and is listed in `ADDED`, so the ledger's audit checks that.

**Test.** That audit, and the tester's script.

**Cost.** A backup of 0.4.0 still has RUP-1.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
