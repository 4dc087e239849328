# CI-4: a test forgot the other reason for a snapshot

**Found by** a model, which looped the tests on busy CPUs. `a_growing_log_is_snapshotted_unasked` failed in 9 of 187 runs.

**Cause.** The test was wrong. It wrote 44 MiB and waited for a snapshot of 40 MiB. A snapshot is also due after 3 s of applying, and after one at 20 MiB no other is due.

**Fix.** The test now checks the bound itself after every write: less than 40 MiB of the log is left without a snapshot. The old test also showed that no snapshot comes early.
`a_snapshot_is_due_at_40_mib_of_entries_that_took_no_time_and_not_before` checks that to the byte, with no clock. A setting that turns the other rule off would have served only the test.

**Cost.** None.
