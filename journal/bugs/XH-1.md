# XH-1: A batch job's image pull escapes the breach throttle

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A service turns late while a batch job's image is pulled.

**Expected.** The pull's rate is halved within 5 s.

**What happened.** It kept 100% of its 4.9 MB/s, from 8 to 23 s into the floor. 3 of 3 runs showed it. The same bytes by curl in the task kept 16% (1 control).

**Cause,** from reading the code. podman runs outside the task's group, with no limit (`container/mod.rs:3`).

**Open.** [Its test](../../tests/known-bugs/moves/xh-1-image-pull-escapes-the-throttle.py) is expected to fail.
