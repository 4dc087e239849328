# YO-4: a restore that fails on a full disk has replaced the data, and does not say so

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Restore into the server's folder with room for the new state, but not for `admin.token`. That is, the disk fills within the restore's last 8 KiB or so. Free the disk, and start the server.

**Expected.** The old data stays, or the error or the next start says that the restore took effect.

**What happened.** The command exited with 1 and said only "No space left on device". The server then ran on the backup, and a later job was gone and its task stopped. The old data stays in `raft/replaced`.

**Runs.** 3 runs of 3. 2 controls, which fail earlier, passed.

**Cause,** from reading the code. `Folder::restore` (crates/node/server/src/restore.rs:100 to 103) swaps the state before it writes the token and keys. The next start notices a restore that was cut short only if the authority differs.

**Open.** [Its test](../../tests/known-bugs/moves/yo-4-failed-restore-is-applied.py) is expected to fail.
