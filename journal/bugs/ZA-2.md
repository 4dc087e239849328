# ZA-2: an agent without root starts a replica beside root's writer

**Found by** a model tester, at 743731aa.

**Trigger.** The agent has no root. A job is stopped, Redis is run on its volume with `sudo`, and the job is applied again.

**Expected.** The replica waits, or the manual says that such an agent sees only its own user's processes.

**What happened.** The replica is ready beside the second Redis, on one append-only file.

**Runs.** 2 of 2. With the writer as the agent's user (`--control`) it waits. 0.6.0 has it too.

**Cause,** from reading the code. `writers::check_none` skips each `/proc/PID/fd` that it cannot read. A write lease on the files might tell.

**Open.** [Its test](../../tests/known-bugs/moves/za-2-rootless-agent-misses-roots-writer.py) is expected to fail.
