# TCO-11: an unchanged `apply` gets no outcome, and floods the Raft log

**Found by** a model tester, at c6735949.

**How it showed.** A batch job's run was skipped, its name became a service's, and that service failed. Applying the same file again exited with 3 after 25 s and about 7,100 log entries.

**Cause.** `deserves_another_run` does not check that the job is still a batch job. `run` answers `Conflict::Job`, and the admission lane plans it again with no bound or pause.

**Open.** No fix has been tried yet.

**Test.** `tco-11-apply-of-a-failed-job-never-ends.py` in `tests/known-bugs/moves` is expected to fail.
