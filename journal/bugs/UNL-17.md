# UNL-17: without cgroups, a daemon that sets `ulimit -x` outlives its task

**Found by** a model that read the manual.

**Cause.** That limit is the mark by which such a host knows a task's processes: see [the decision](../whose-process.md).

**Open.** Since [XO-3](XO-3.md), every start of a replica waits while such a daemon has one of its files open for writing. One that opens a file later is still missed. Two fixes were weighed, and neither was built.

| Option | Its cost |
|---|---|
| A seccomp filter that keeps the limit as it is. No descendant can take that off | Without root it needs `no_new_privs`, so no task could use `sudo` or a rootless podman |
| Make each task's first process a subreaper, and kill the orphans that reach the keeper after it | The program gets children that it did not start, and one that waits for all its children never ends |

Either would break more jobs than set this limit, which Linux ignores.
