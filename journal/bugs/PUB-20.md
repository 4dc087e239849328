# PUB-20: another program on a job's port passed its `ready` check

**Found by** a model tester, at 273a428.

**How it showed.** An old copy of a service held the job's fixed port. `apply --wait` exited with 0, and the old copy got the job's traffic.

**Cause.** A fixed port was claimed whether or not something listened there.

**Fix.** Before a replica's first process starts, the agent connects to the fixed port of its `ready` check. If anything answers, the replica does not start, and its status names the port.

**Test.** `hindrances::a_stranger_at_a_replicas_port_does_not_pass_its_check`.

**Cost.** One connection, or 1 s if a firewall drops it.

**Left.** A program that takes the port after the replica's first launch still passes the check.

**Rejected.** Asking the kernel who owns the listener would close that gap. But it would fail every replica that listens through another process, as `docker run -p` does.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
