# K39: revocations did not last

**Found by** a model, reading the manual at c88506b, and shown by a script. A model tester found [OPS-11](OPS-11.md).

**How it showed.** After a restore, a revoked token and a revoked relay worked again. `--rescue-token` on a removed server's folder gave an admin token.

**Cause.** Revocations were only in the ledger, and in the memory of relays. A rescue token was signed with the authority's key alone, which never changes.

**Fix.**
- Each server signs a register of its epoch's revocations. Servers and relays pass it on, and keep it on disk (`transport/src/register.rs`). A restore applies
  its own folder's, and the leader commits any that a relay brings (`server/src/revocations.rs`). It is signed so that no relay can revoke another node.
- A revocation that comes back voids certificates and bars no name, since the name may have enrolled again.
- The restore prints the tokens and relays that it lets in.
- A rescue token also needs a key that changes with each server's revocation, restore and recovery.

**Tests.** The four in `server/revoked_before_a_restore.rs` fail on the earlier program.

**Cost.** A relay now keeps a file. The whole register is signed, sent and stored again at each revocation. A restore can leave no admin token, if the
backup's were all revoked since; a rescue token then makes one.

**Left.**
- A removed server's folder still holds the authority's key, with which a thief can make certificates and so get back in. Only replacing the authority
  cures that, and doing so at each removal would be an outage.
- A server with no quorum learns a revocation from any relay that knows it. One that hears only the revoked relay still vouches for it. If it refused, every loss of quorum would have hosts drop
  their relays after two minutes. This was reasoned, not tried.

**Later.** After a restore into an empty folder, a revoked token still worked until a relay connected. A restore now [suspends the backup's tokens](../verified-copies.md) and writes
a new admin token. The test is `no_token_of_a_backup_works_until_the_last_relay_has_said_what_was_revoked`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.

**Later.** [One hold after a restore](../one-hold-after-a-restore.md) replaced what is called open above.
