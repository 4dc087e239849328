# TCL-5: `wait` exits with 0 for a skipped run

**Found by** a model tester, at c6735949.

**How it showed.** A pipeline's run was skipped, and the next run followed before `wait` looked again. It printed "1 of 1 succeeded".

**Cause.** `close_run` keeps no past run in which no task ended, and `judge_earlier` in `cli/wait.rs` looks only at failed tasks.

**Open.** No fix has been tried yet.

**Test.** `tcl-5-wait-passes-a-skipped-run.py` in `tests/known-bugs/moves` is expected to fail.
