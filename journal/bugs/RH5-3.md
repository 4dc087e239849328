# RH5-3: a killed keeper drops a few lines of a running task's log

**Found by** a model tester. It is what remains of [RAG-1](RAG-1.md), and is open.

**How it showed.** A task printed 10,000 lines a second while its keeper was killed 53 times. 20 of 300,000 lines were gone, with no note.

**Cause,** by reading. The keeper dies between a read from the task's FIFO and the write to its log.

**Fix.** Not tried. The kernel would have to move the bytes in one call.

**Test.** `moves/rh5-3-keeper-kill-drops-lines.py` in `tests/known-bugs`, expected to fail.
