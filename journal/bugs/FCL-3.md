# FCL-3: a scale installed a route that a rollback had held back

**Found by** a model tester.

**How it showed.** After a rollback to a version whose certificate was unusable, `scale` or `restart` exited with 0, and every TLS client failed.

**Cause.** Only a rollback checked certificates.

**Fix.** Every version that comes without a file does.

**Test.** `a_scale_or_a_restart_puts_in_no_certificate_that_a_rollback_held_back`, seen to fail without the fix. No other tester has tried it.

**Cost.** A scale or restart reads the job's certificates.
