# TCL-8: a replica that changed its delivered files does not restart

**Found by** a model tester, at c6735949.

**How it showed.** After a task ran `chmod 500` on the folder of a secret file, each restart failed with "Permission denied". Restarts also failed after it replaced a file with a folder.
A `chmod 666` was not put back, nor was a folder that had become a link.

**Cause.** `make_way` and `folder` in the agent's `delivery/unpack.rs` remove only files and links, and do so as the job's user.

**Open.** No fix has been tried yet.

**Test.** `tcl-8-restart-cannot-put-files-back.py` in `tests/known-bugs/moves` is expected to fail.
