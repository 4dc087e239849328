# XO-4: `revoke relay` exited with 0 though no relay had stored the revocation

**Found by** a model tester.

**How it showed.** After a restore of an earlier backup, the revoked relay carried a host again.

**Cause.** A revocation during the wait for witnesses answered `needs_backup: false` without a look. Once no relay was enrolled, none was needed.

**Fix.** Every revocation goes through `until_stored`, which asks for a backup unless a relay that is not itself revoked has stored it.

**Test.** `revocation::a_revocation_that_no_remaining_relay_has_stored_asks_for_a_backup`, and a new assertion in `witnesses::a_relay_that_is_gone_or_makes_up_a_mark_does_not_stop_a_restarted_server`.

**Cost.** In a cluster with no relay, every revocation exits with 4, as the manual always said.
