# BOP-15: a restore brought back a token that was revoked before the upgrade

**Found by** a model tester, at 273a428.

**How it showed.** Under the second release a backup was saved and a token revoked. After the upgrade, restoring that backup made the token work.

**Cause.** Format 2 deleted a revoked token and kept no hash, so no list could name it.

**Fix.** Each list of revocations now has a roster of what was still good. A token in a backup of format 2 or earlier is revoked if it is older than a roster that lacks it.
The roster follows the list's signature with one of its own, so 0.4.0 passes it on unread.

**Test.** `a_token_of_a_format_2_backup_is_revoked_if_a_later_roster_lacks_it` in the ledger's `credentials.rs`, and `a_roster_is_signed_and_replaces_the_same_register_without_one` in `register.rs`. The tester's script shows the whole path.

**Cost.** 32 bytes in each list for each token.

**Left.** A cluster that is restored straight from the second release, without having run a later one, has no roster. Check the tokens that the restore prints.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
