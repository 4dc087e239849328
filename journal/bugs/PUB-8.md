# PUB-8: a host's lack of memory was blamed on the task's limit

**Found by** a model tester, at 273a428.

**How it showed.** A batch task at 120 of its 500 MiB failed as "killed at its limit", when another program filled the host.

**Cause.** The kernel's `oom_kill` counts a group's victims, whoever ran out.

**Fix.** Cgroup v2 has `oom`, which counts only the group's own limit. On v1, `memory.failcnt` also rises when the page cache touches the limit, so the agent
listens for OOM events on the task's group and on its parent: only the first sounds at the task's own limit. A kill for the host's lack is an eviction.

**Tests.** `a_kill_for_the_hosts_lack_of_memory_is_not_blamed_on_the_task` in `lifecycle`, and `a_kill_for_a_limit_above_the_task_is_not_its_own` in `isolation`.

**Left.** On v1, a task that an earlier agent started is judged by `memory.failcnt`, so one whose cache has touched its limit is still blamed.

**Later.** [Release 0.6.0 changed the mechanism](../missing-evidence-on-hosts.md).
