# OPT-4: `apply --wait` across a restore said "rolled out" of a version that was gone

**Found by** a model-written tester.

**How it showed.** A backup with version 1 was restored while `apply --wait` waited for version 2. It exited with 0, also if somebody then applied another version 2.

**Cause.** A wait knew its work by a version, a log position or a name, and a restore hands all of these out again. `scale`, `restart`, `run` and `wait` shared the mistake, and `stop --wait` took a job that the backup lacked for stopped.

**Fix.** The API's answers carry the epoch in the header `Tailbound-Epoch`. The one loop behind every wait exits with 3 once that differs from the epoch of its write. It is a header since a repeat under a key must get the same body, and a 404 needs it too.

**Test.** `restores::a_version_that_a_restore_undid_is_not_called_rolled_out`, seen to fail without the fix.

**Cost.** A wait also ends with 3 across a recovery that kept its write. `tailbound wait` takes it up again.
