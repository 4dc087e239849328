# XO-8: a server that knew its disk to be old gave join tokens to a revoked admin token

**Found by** a model tester.

**How it showed.** A new server joined the real cluster with that join token, and got the authority's key.

**Cause.** `POST /v1/join-tokens` must work without a quorum, and so skipped the witnesses too.

**Fix.** A server that a witness has refuted refuses every request but a look at its health or metrics, and every enrolment but a renewal. The routes that can end a wait for witnesses give running relays 2 s from the server's start. A server with no quorum, or with a disk in doubt, also refuses each token that a relay's list of revocations names.

**Test.** `witnesses::a_token_that_was_revoked_gets_nothing_from_an_old_disk_on_any_route`.

**Left.** On an old disk, after a reboot and with every relay down, nothing can know of the revocation, and the token can still get join tokens or revoke a relay. That is [CORE-1](CORE-1.md).
