# XO-7: a copied history was refused or deleted

**Found by** a model tester.

**How it showed.** A restore refused a folder that had only `history` in it. A copy made after the restore was deleted at the first start.

**Cause.** Any subfolder made a data folder count as shared. At a start, every file that the manifest did not name was deleted.

**Fix.** A `history` folder with a manifest is expected. A start deletes only its own history's leftovers. It sets the rest aside, also what is copied in while it runs, and the leader imports that. A restore that finds the saved manifest damaged keeps the backup's, where it took an empty one and deleted every file. See [the essay](../late-imports-and-short-disks.md).

**Test.** `a_history_moves_to_a_restored_server_whenever_it_is_copied` in `tailbound/tests/server`, `a_folder_that_is_copied_to_any_server_is_imported_and_never_deleted` in `node/historian`, and `lone/earlier.rs` in `core/history`.

**Cost.** One more change in the log, under cluster version 4. What was set aside takes room until an operator deletes it.
