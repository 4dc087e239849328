# FOP-5: `volume remove --dry-run` said that it would delete a folder in use

**Found by** a model tester.

**How it showed.** For a running job, the dry run said that it "would delete" the folder, and the real command was refused.

**Cause.** The dry run only picked the named folders from `volume list`, and did not look at their state.

**Fix.** It is refused, with exit code 1 and the code `in_use`, if one of them is in use or the cluster waits for `volume resume`.

**Test.** `a_dry_run_is_refused_while_a_folder_is_in_use_or_volumes_are_not_resumed` in `hosts/volume_orders.rs`, which fails without the fix.

**Cost.** None.

**Left.** The API has no dry run of a removal, so the command judges from the list. The real removal can still be refused for another reason, such as a task that is still stopping.
