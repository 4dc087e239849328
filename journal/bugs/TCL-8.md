# TCL-8: a replica that changed its delivered files does not restart

**Found by** a model tester, at c6735949.

**How it showed.** After a task ran `chmod 500` on the folder of a secret file, each restart failed with "Permission denied". Restarts also failed after it replaced a file with a folder.
A `chmod 666` was not put back, nor was a folder that had become a link.

**Cause.** `make_way` and `folder` in the agent's `delivery/unpack.rs` remove only files and links, and do so as the job's user.

**Fix.** Each folder on the way to a file is made writable by its owner, and whatever an earlier start left in the way is removed. What this start has placed is never removed, so two entries
that contradict each other are still an error. A file gets its whole mode back.

**Test.** `a_restart_puts_back_what_the_task_closed_or_swapped_but_no_entry_undoes_another`.

**Cost.** Two more look-ups for each folder above each file. A folder that a task put in a delivered file's place is deleted with its contents.

**Left.** A folder that became a link to another inside the working folder stays so. A folder in a file's place cannot be removed if it has a read-only folder with files inside it.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
