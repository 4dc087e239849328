# SHP-6: a replica could not restart over its own changes

**Found by** a model tester, on a running cluster.

**How it showed.** A task replaced its archive's `logs` folder with a link to its volume. After one crash, every start failed with "File exists". A program that had lost its execute bit did not start again either.

**Cause.** The task's link was treated as an archive's attempt to leave the folder. A file with the right contents kept its mode.

**Fix.** A link that bars the way is removed, unless this delivery made it. The owner's permissions are restored.

**Test.** `a_restart_puts_back_a_mode_and_a_folder_that_the_task_made_a_link_to_its_volume`.
