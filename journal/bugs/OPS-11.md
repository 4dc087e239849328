# OPS-11: after a restore, a revocation depended on a relay's uptime

**Found by** a model tester at c88506b.

**How it showed.** A host that was forgotten after the backup stayed shut out after the restore, until its relay restarted.

**Cause.** The relay remembered the revocation, and the restored ledger did not.

**Fix.** See [K39](K39.md): the revocation comes back into the ledger, with an event, whether or not the relay has restarted.
The tester's script wanted the host let back in. That would also let in a host that was forgotten because it was stolen, so the host now enrols again.

**Test.** `revoked_before_a_restore::a_restarted_relay_tells_a_restored_cluster_what_was_revoked`. It fails on the earlier program.

**Cost.** A restore no longer undoes `host forget`.
