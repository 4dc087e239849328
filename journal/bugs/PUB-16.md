# PUB-16: podman's prunes deleted the files of running tasks

**Found by** two model testers, at 273a428. The second called it REV-3.

**How it showed.** After `podman container prune` or `podman system prune`, a replica could not read its image, and had lost what it wrote over it. It stayed `ready`.

**Cause.** runc runs the task, so podman sees a container that was never started, and takes it for unused.

**Fix.** Each host's containers are in one pod, which has no infra container and no cgroup. podman prunes no container of a pod, and only those pods that have run and stopped.
`agent-teardown` removes the pod.

A store of Tailbound's own was ruled out, since it would not see images that were built or loaded on the host. So was a process that podman runs in each container, since an image need not hold a program to run.

**Test.** `container_store::no_prune_takes_the_files_of_a_running_task`, on a store of its own.

**Cost.** One more podman call at each start. podman cannot move a container into a pod, so a task that an earlier release started is safe only from its next start.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
