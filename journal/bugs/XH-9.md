# XH-9: A running batch task's download starves a guaranteed service of disk

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A batch task fetches its input, reads it, deletes its copy and works on. A service's volume then grows.

**Expected.** The batch task is evicted, or the download is dropped. A batch task never restarts in place, so it no longer needs it.

**What happened.** The service got ENOSPC, and the disk stayed at 0 MiB free. The batch task ran on, with 400 MiB held for it. 2 of 2 runs showed it. When the task kept its copy, it was ended and the service got its room (1 control).

**Cause,** from reading the code. The task keeps a hard link to the cached file (`delivery/cache.rs`, `provide_one`), so `drop_idle_while` spares it. `holder` (`residents.rs:183`) leaves that link out, so the task seems to hold nothing.

**Open.** [Its test](../../tests/known-bugs/moves/xh-9-hidden-download-starves-a-service.py) is expected to fail.
