# OPS-13. `snapshot save` wrote through a file that was already there

**Found by** a model tester.

**How it showed.** Another user made `FILE.new` in a shared folder, and then owned the backup.

**Cause.** The draft had a fixed name, and was opened whether or not it existed. That suits only a node's own closed folder.

**Fix.** The command makes a new private file with a random name, which is removed if the write fails.

**Test.** `a_backup_is_private_and_goes_through_no_file_that_was_there` in `server/secrets.rs`, which fails with the released program.

**Cost.** None.
