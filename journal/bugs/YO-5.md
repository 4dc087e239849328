# YO-5: a relay that cannot read its list of revocations reports that nothing was revoked

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Revoke an admin token after the backup, with exit code 0. Lose the server's disk. Restart the relay with one bit of `tls/revoked` changed, or the file cut short. Restore.

**Expected.** The hold stays, as for a lost relay.

**What happened.** An event said that the relay "has said what was revoked after the backup". The revoked token worked, and `doctor` exited with 0. After the changed bit, the relay logged nothing about its list.

**Runs.** 3 runs of 3, and 2 of 2 with `--cut`. 2 controls of 2 passed.

**Cause,** from reading the code. `load_registers` (crates/node/transport/src/register.rs:188 to 192) drops what it cannot check, and goes on. The relay's summary then gives its old epoch of enrolment, so the ledger takes it for a witness.

**Open.** [Its test](../../tests/known-bugs/moves/yo-5-damaged-relay-list-undoes-a-revocation.py) is expected to fail.
