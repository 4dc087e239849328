# YO-4: a restore that fails on a full disk has replaced the data, and does not say so

**Found by** a model tester, at 5d7a47e3.

**How it showed.** Restore into the server's folder with room for the new state, but not for `admin.token`. Free the disk, and start the server.
The command exited with 1 and said only "No space left on device". The server then ran on the backup, and a later job was gone and its task stopped. The old data stays in `raft/replaced`.

**Cause,** from reading the code. `Folder::restore` (crates/node/server/src/restore.rs:100 to 103) swaps the state before it writes the token and keys. The next start notices a restore that was cut short only if the authority differs.

Open.
