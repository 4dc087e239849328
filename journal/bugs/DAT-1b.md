# DAT-1b: a revocation was answered before any list had it

**Found by** a model tester, once, at 273a428.

**How it showed.** A token was revoked just before every server was killed. After a restore into an empty folder it worked, with every relay connected.

**Cause.** The answer came at the commit. The list was signed, sent and stored afterwards, with up to 0.5 s between two lists.

**Fix.** A relay's summary says which list is on its disk. `token revoke`, `revoke`, `host forget` and `cluster remove` answer once the leader and as many relays as are attached have stored the revocation.

**Test.** `a_revocation_outlasts_the_loss_of_the_servers_just_after_its_answer` in `server/revoked_before_a_restore.rs`.

**Cost.** Revocations in a row take 0.5 s each, and 2 s if a relay is stalled or of release 0.4.0, or if all are down.

**Left.** After those 2 s the answer is 200 all the same, since the revocation is in force and a leaked token must not wait for a relay. The leader logs that a backup is needed. An enrolment that voids a former key does not wait.

**Later.** [One hold after a restore](../one-hold-after-a-restore.md) replaced what is called open above.
