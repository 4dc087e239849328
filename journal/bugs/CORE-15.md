# CORE-15. A revoked token came back when its key was used again

**Found by** a model tester.

**How it showed.** A script made the token `ci` under a fixed key. It was revoked, the key lapsed, and the script made the very same text again.

**Cause.** The text was a hash of the key, two names and the authority, and of nothing that changes.

**Fix.** The time at which the token was made goes into it too. A repeat finds that time in the ledger (see [CORE-9](CORE-9.md)).

**Test.** `a_key_that_the_cluster_has_forgotten_makes_another_token` in `server/requests/identities.rs`, which fails with the released program.

**Cost.** A request for a token that was made before the upgrade gets 422 if it is repeated after it.
