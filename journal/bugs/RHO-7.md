# RHO-7: on cgroup v1, agent and keeper chose different batch cgroups

**Found by** a model that retested the fixes of SPEC-2 and SPEC-3.

**How it showed.** The `--batch-cgroup` was removed while empty, and the keeper or the agent restarted. Every batch task then failed on a host that was `ready`.
A named cgroup that was removed from the v1 cpuset tree came back with no CPUs, and tasks failed with ENOSPC.

**Cause.** In a v1 hierarchy each process still chose by whether the named cgroup existed just then. A new cpuset copied its parent's CPUs, and the parent was new too.

**Fix.** The agent notes which v1 hierarchies have the cgroup, in the setup that the keeper reads, and both go by that. An agent that finds otherwise at a later start moves only if
it has no tasks, and then replaces the keeper. A cgroup that is made again gets its parent's CPUs, and is idle if only batch work goes beneath it.

Making the named cgroup in every v1 hierarchy, as in v2, was ruled out: tasks would leave the memory limit of an agent whose operator had named it for CPU alone.

**Test.** `groups::a_process_that_starts_while_a_v1_batch_cgroup_is_gone_uses_it_as_the_others_do`, which fails without the fix. It needs a hybrid tree.

**Cost.** Some lines in the setup, which earlier releases ignore. A setup that an earlier release wrote has none, so that host chooses by existence until its agent starts with no tasks.
