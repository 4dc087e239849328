# HOST-21: one host with a failed disk failed most of a batch job

**Found by** a model tester, at c88506b.

**How it showed.** About 50 of 60 tasks used all their attempts on that host within a second, without one process. The host stayed `ready`.

**Cause.** Only a full disk excused a launch, and only a full disk blocked the host.

**Fix.** After a failed launch the agent tries a write. While that fails, the host is blocked and its tasks are given back with no retry used. An I/O
error, or a lack of files, memory or processes, is the host's fault in any case.

**Tests.** `hindrances::a_host_whose_disk_takes_no_writes_fails_no_task_and_works_again_once_it_does`, which failed against c88506b. The tester's case
passes.

**Cost.** One small write after each failed launch.
