# BOP-24: a restore voided a join token that nobody had revoked

**Found by** a model tester, at 273a428.

**How it showed.** A host enrolled again after the backup, with a lasting token. After the restore, that token could not take its name.

**Cause.** The signed list did not tell a change of key from an order to revoke.

**Fix.** For each node, the list also says which join tokens are void. A restore brings that back with `KeepNodeRekeyed`, under cluster version 2.

**Test.** `a_restore_voids_a_join_token_only_for_a_host_that_was_forgotten` in `server/revoked_before_a_restore.rs`.

**Cost.** A few bytes of the list for each revoked node. With a list or a backup of 0.4.0 the token can still be voided, which is the safe side.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
