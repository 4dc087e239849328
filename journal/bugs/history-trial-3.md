# history-trial-3: a deleted history folder was called full

**Found by** the model that made [the trial of the history](../history-trial.md).

**How it showed.** The server said that its disk was full or stalled until it was restarted.

**Cause.** Only a start made the folder and listed its files.

**Fix.** The server lists the folder every second, makes it again, and copies what has gone.

**Test.** `a_folder_that_is_deleted_under_its_server_is_made_and_filled_again` in `node/historian`.

**Cost.** One listing a second, of at most 20,000 names.
