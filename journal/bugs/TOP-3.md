# TOP-3: a second restore took a relay with no memory for a witness

**Found by** a model tester, at c6735949.

**How it showed.** A relay enrolled afresh after a restore. After another restore, or a recovery, a revoked token worked and `volume resume` let a job start on an empty volume.

**Cause.** A relay's list counted if the relay had enrolled before the latest epoch. It must have enrolled by the backup's.

**Fix.** A relay's summary says when it enrolled. The ledger keeps the epoch that each awaited list must tell of, also through later recoveries, until nothing waits for it.
Asking only for a register of the backup's epoch would not do: a new relay gets the restored server's stale one.

**Test.** `a_relay_that_enrolled_after_a_restore_is_no_witness_for_it_at_the_next`.

**Cost.** A field in the summary and one in the ledger. If a relay has enrolled again in a later epoch than a backup's, restoring that backup needs `token resume` and `volume resume --force`.
