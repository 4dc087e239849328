# UPG-3: default volumes lay in a folder that the manual called safe to empty

**Found by** a model tester, at c88506b.

**How it showed.** Emptying `/var/lib/tailbound-tasks` deleted the only copy of a volume. The manual's recipe for a move copied to a folder where no
agent looked. Without root, the system's cleaner of `/var/tmp` deleted a running replica's files (K5).

**Cause.** The default was a folder inside `--task-dir`, with a hash in its name.

**Fix.** The default is `/var/lib/tailbound-volumes/HOST`, or the same under `~/.local/share` without root. Only an agent with an unusual data folder
adds the hash. Existing volumes are moved there as the agent starts, in one step that leaves a link at the old path for running tasks.

**Tests.** The unit tests in `volumes/place.rs`, which both failed with the old default and no move. The tester's case showed the bug at c88506b, and passes.

**Cost.** A host with a `--task-dir` on another disk and no `--volume-dir` now makes its first volume on the disk of `/var/lib`. A user with no home
folder must give `--volume-dir`.

**Left.** Volumes that are on another file system than the new default are not copied. They stay in use where they are, locked against the cleaner
while the agent runs, and its log says how to move them.
No fix is possible while a task runs: its open files cannot follow a copy to another file system, so its later writes would be lost.
A stopped replica's volumes could be copied, and that was not tried. The copy could fill the system's disk unasked, and a volume may be a mount point.
`upg-3-volumes-stay-in-the-task-folder.py` in `tests/known-bugs/moves` shows what is left, and is expected to fail.
