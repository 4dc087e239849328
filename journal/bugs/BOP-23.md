# BOP-23: `cluster remove` took effect after its token was revoked

**Found by** a model tester, at 273a428.

**How it showed.** A removal waited for two paused servers while its token was revoked. The server was then removed, and its certificate stayed good. A client that hung up left the certificate good too (REV-11, found by reading).

**Cause.** The members change outside the ledger, which alone checked the token again. The handler was dropped with its connection.

**Fix.** The leader checks the token after the last wait, and commits no token's revocation until the members have changed. From then on the removal runs in its own task, and needs no token.

**Test.** `a_waiting_removal_ends_with_its_token_but_not_with_its_client` in `server/revocation.rs`.

**Cost.** `token revoke` waits for a change of members that has begun, and gets 503 if that takes seconds.

## A leader that died between the removal and the revocation

**Fix.** Each server notes whom the log's removals named. The leader revokes any of those that has lost its seat and has not been revoked since.

**Test.** `a_server_is_revoked_even_if_the_leader_dies_during_its_removal` in `server/revocation.rs`. It cannot choose the instant of the kill, so without the fix it failed in only one run of five. A first form, which watched the members, never did.

**Left.** No snapshot holds that note. If the next leader has loaded a snapshot from after the removal, `revoke server NAME` is still needed.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.

**Later.** A snapshot's header now holds that note, so any leader finishes the removal.
