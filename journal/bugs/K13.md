# K13: an exit code was lost while no keeper was alive

**Found by** the project's own kill runs ([91 of 5,000 tasks](../keeper.md)), and shown again by a model tester at c88506b.

**How it showed.** With agent and keeper dead, a batch task that exited with 0 was run again, and its last output was gone.

**Cause.** Init reaped it. The kernel keeps an exit code only for a pidfd that is open, and a FIFO's bytes only while someone has it open.

**Fix.** The keeper has a parent, the reaper (`keeper/reaper.rs`), to which its tasks pass when it dies. That opens their FIFOs, and writes each exit down before
it reaps. The next keeper reads both. The keeper, too, now stores an exit before it reaps. This works on any kernel.

A bind mount of each pidfd would need no process, but needs Linux 6.15 and root, keeps no output, and is copied into every task's mount namespace.

**Test.** `failures::a_task_that_ends_with_no_keeper_alive_keeps_its_exit_code_and_its_last_words`, which fails on the earlier program. The tester's script passes.
`tasks_outlive_their_keeper` no longer excuses kernels before 6.15.

**Cost.** One more idle process on each host, with 8 MiB of private memory in a test build, and one more for each dead keeper whose tasks still run.

**Left.** If the reaper is killed too, nothing is left that the kernel would tell. Tasks that an earlier release started have no reaper. A SIGKILL with no keeper alive
is on purpose not written down, so that the task runs again with no retry used, as after a reboot. A task that ended while its keeper was hung keeps its code, but may lose its last output.

**Expected failure.** `tests/known-bugs/moves/k13-exit-code-is-lost-with-the-reaper.py` shows a part of what is open.
