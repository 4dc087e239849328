# XH-6: A download that does not fit is repeated without end

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A batch job with `retries = 0` fetches a file that is larger than the room on the disk.

**Expected.** The job fails.

**What happened.** It was queued again about every 4 s, and downloaded 2.3 GiB in 70 s. It did not fail, so `--wait` timed out. 2 of 2 runs showed it. With curl in the task, it failed at once (1 control).

**Cause,** from reading the code. `fill` (`delivery/cache.rs`) gives ENOSPC, which `launch::failure` always takes for the host's fault. On a larger disk each round crosses the reserve, so it should repeat XH-5. That was not run.

**Open.** [Its test](../../tests/known-bugs/moves/xh-6-oversized-download-repeats-for-ever.py) is expected to fail.
