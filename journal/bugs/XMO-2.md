# XMO-2: a stranger was noted as a job's own listener

**Found by** a model tester. It was in the fix of [WOP-5](WOP-5.md). Release 0.4.0 has it too.

**How it showed.** A replica closed its fixed port at SIGTERM, and exited 4 s later. Another program bound the port meanwhile. The job's next version never listened, but was ready, with that program as its endpoint.

**Cause.** The agent noted every listener at the exit.

**Fix.** It notes them just before SIGTERM. It does so at the exit only if nobody asked for that, and the host has no cgroups to end what the replica left.

**Test.** `a_listener_that_came_while_a_replica_was_stopping_holds_up_its_job`.

**Cost and limits.** A program that takes the port from a replica that has not been asked to stop still passes for the job's own. Without cgroups, so does one that takes it after a crash while the agent is down. A daemon that first listens after SIGTERM counts as a stranger.

**Rejected.** Noting nothing on hosts with cgroups. A replica can have a service manager start its daemon outside the cgroup, and that would block its successor.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
