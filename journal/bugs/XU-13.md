# XU-13: A batch job's download escapes the breach throttle

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A batch job gets its input with `fetch`, and a service on the host turns late meanwhile.

**Expected.** The download's disk and network rate are halved within 5 s.

**What happened.** It kept 100% of its 9.8 MB/s, from 8 to 23 s into the floor. `why` said "held to 44% of its use". The same download by curl inside the task kept 8%. 3 of 3 runs showed it. The control passed once.

**Cause,** from reading the code. The download runs on a thread of the agent, at the agent's priority, and hashes, writes and syncs there (`node/agent/src/delivery/cache.rs:94`, `download.rs`). Nothing limits it. A job may fetch 32 files of 8 GiB.

**Open.** [Its test](../../tests/known-bugs/moves/xu-13-batch-download-escapes-the-throttle.py) is expected to fail.
