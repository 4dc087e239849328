# ZA-7: two more kinds of writer are missed

**Found by** a model tester, at 743731aa.

**Trigger.** A process has a volume's file open for writing, and the replica crashes. Either the writer's main thread has ended with `pthread_exit` (`main`), or it has that one file mounted under another name (`one`), which is close to XO-3's "Left".

**Expected.** The replica waits.

**What happened.** It restarts at once.

**Runs.** 2 of 2 each. A plain writer (`--control`) holds it up. 0.6.0 has it too (`main` was run).

**Cause,** from reading the code. `/proc/PID/fd` is empty once the main thread has ended, and `/proc/PID/task/*/fd` is not read. `find` needs the end of the path to match.

**Open.** [Its test](../../tests/known-bugs/moves/za-7-writer-without-main-thread.py) is expected to fail.
