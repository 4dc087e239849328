# LAN-4: brief tasks ignored a lowered `max_running`

**Found by** a model that read the code, and then tried it on a cluster.

**How it showed.** A run of 0.3 s tasks had `max_running = 6`, and a second run of the job set it to 1. Six tasks still ran at once 10 s later. With tasks of 2.5 s, one did.

**Cause.** A standby takes over another task's room, so granting one never looked at `max_running`. The job therefore never gave any room up.

**Wrong guess.** The first three tries passed, on CPUs that other programs kept busy. It showed only on idle ones.

**Fix.** A job that is above its limit gets no standbys.

**Test.** `a_later_runs_lower_max_running_holds_for_brief_tasks_too` in `crates/core/planner`.
