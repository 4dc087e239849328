# FOP-1: a recovery could leave no admin token

**Found by** a model tester.

**How it showed.** While one server was down, a second admin token was made and the first revoked. After `--recover` on that server, neither worked.

**Cause.** The relay's list brought the revocation back, but nothing can bring back the lost token. A restore writes a new admin token, and a recovery did not.

**Fix.** A recovery writes one too, named `restore-` and the epoch. It always does, since it cannot know what the relays will report. A rehearsal still writes none.

**Test.** `a_recovery_that_loses_a_change_of_admin_token_leaves_one_that_works` in `server/revoked_before_a_restore.rs`, which fails without the fix. `every_stored_folder_and_backup_opens_whole` now revokes the new token after a recovery, as it did after a restore, before it compares the lists.

**Cost.** Each recovery leaves one more admin token to revoke, and overwrites that server's `admin.token`.
