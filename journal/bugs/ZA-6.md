# ZA-6: `volume move --unverified` takes another replica's folder if 0.6.0 sealed it

**Found by** a model tester, at 743731aa.

**Trigger.** Replica 1's folder, last sealed by 0.6.0 as any backup of that time is, is copied under replica 0's name. The whole cluster runs this release.

**Expected.** It waits, or the manual names the exception.

**What happened.** Replica 0 is ready with replica 1's key.

**Runs.** 2 of 2. With this release's seals (`--control`) it waits. 0.6.0 checks nothing here, and promised nothing.

**Cause,** from reading the code. `take_copy` drops a foreign seal with no name (`is_none_or`), though `disowns` has found it foreign by its birth times.

**Open.** [Its test](../../tests/known-bugs/moves/za-6-unverified-move-takes-anothers-old-folder.py) is expected to fail.
