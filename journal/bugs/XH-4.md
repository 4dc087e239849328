# XH-4: Ended batch jobs' images block a host for guaranteed work

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A batch job runs three versions, each with its own tag as the manual advises, and ends.

**Expected.** A batch job's pull leaves the reserve, or its idle images go, as idle downloads do.

**What happened.** The host stayed `blocked` with no task on it. A guaranteed job was refused for all of 35 s. 2 of 2 runs showed it. With `fetch` it started (1 control).

**Cause,** from reading the code. `DiskWatch::relieve` (`disk_watch.rs`) frees logs, downloads and tasks, and no images.

**Fixed in part.** A pull now ends before it takes the disk's reserve, so the host is no longer blocked, and the guaranteed job starts.

**Open.** The old images still stay, so the third version cannot start. [Its test](../../tests/known-bugs/moves/xh-4-old-batch-images-block-the-host.py) is expected to fail.
