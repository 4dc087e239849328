# UPG-1: the PostgreSQL example did not survive an early power cut

**Found by** a model tester, at c88506b.

**How it showed.** After a cut within 30 s of the first start, PostgreSQL was ready but refused every client on another machine.

**Cause.** The example added a line to `pg_hba.conf` after `initdb` had synced, and renamed the folder without a sync.

**Fix.** It syncs the file before the rename, and the volume before each start.

**Tests.** The tester's case, which cuts the power of a disk of its own, showed the bug at c88506b and passes.
`its_access_rule_is_synced_before_the_rename_and_that_before_every_start` runs the example with stand-ins, and failed without the two syncs.

**Cost.** None.
