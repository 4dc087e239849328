# YAG-1: a crashing replica's outside daemon keeps its mended version from starting

**Found by** a model tester.

A replica has a service manager start a daemon outside its cgroup, and then keeps crashing. The daemon's port counts as a stranger's, so the next version does not start. Release 0.4.0 starts it.
The fixes of [PUB-20](PUB-20.md) and [XMO-2](XMO-2.md) caused this. They stay, since a stranger that passed for the job was worse.

**Cause.** With cgroups, listeners were noted only just before SIGTERM, which a replica between two crashes never gets.

**Fix.** The agent also notes them when the replica becomes ready, and when it sees a running process crash. It leaves out each listener that was there before that launch, unless the job had left it.

**Tests.** In `hindrances`: `a_listener_that_a_crashing_replica_left_does_not_hold_up_its_job` and `a_listener_of_a_replica_that_crashed_while_its_agent_was_down_does_not_hold_it_up`.

**Cost and limits.** Up to three more queries of the kernel for each launch and fixed port. A program that takes the port between a crash and the moment at which a running agent sees it passes for the job's own. A daemon that first listens after the crash counts as a stranger. So does one whose [agent restarted](GHO-1.md) before it was noted.

**Rejected.** Noting every listener at a crash. A stranger that takes the port between two launches makes the next one crash, and would then pass for the job's own. `a_listener_that_came_between_a_replicas_crashes_holds_up_its_job` guards that.
