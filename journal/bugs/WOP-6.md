# WOP-6: a restore as root locked the server out

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** Under plain `sudo`, `snapshot restore` exited with 0. The server, which ran as another user, could not read `authority.key`.

**Cause.** The restore wrote private files as whoever ran it.

**Fix.** Root may not restore or recover a folder whose certificate belongs to another user. If the folder has no certificate, its own owner counts. If it does not exist, the owner of the nearest folder above it does.

**Tests.** `root_does_not_restore_into_the_folder_of_another_users_server` and `root_makes_no_data_folder_inside_another_users_folder`.

**Cost and limits.** An empty folder for a server that runs as root must belong to root, and must be made first if it is inside another user's folder.
A new folder inside one of root's is taken to be for root, since nothing names another user.
