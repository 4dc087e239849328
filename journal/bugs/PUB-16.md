# PUB-16: podman's prunes deleted the files of running tasks

**Found by** two model testers, at 273a428. The second called it REV-3.

**How it showed.** After `podman container prune` or `podman system prune`, a replica could not read its image, and had lost what it wrote over it. It stayed `ready`.

**Cause.** runc runs the task, so podman sees a container that was never started, and takes it for unused.

**Fix.** Each host's containers are in one pod, which has no infra container and no cgroup. podman prunes no container of a pod, and only those pods that have run and stopped.
`agent-teardown` removes the pod.

A store of Tailbound's own was ruled out, since it would not see images that were built or loaded on the host. So was a process that podman runs in each container, since an image need not hold a program to run.

**Test.** `container_store::no_prune_takes_the_files_of_a_running_task`, on a store of its own.

**Cost.** One more podman call at each start. podman cannot move a container into a pod, so a task that an earlier release started is safe only from its next start.

## Later: `podman rm --all`

That still deleted the files, and a batch task then succeeded without them. The pod is gone. A container is now made with a podman database that is thrown away once the container is mounted (`container/store.rs`).
It stays in the host's store, where podman takes it for another program's, as it does Buildah's. No `rm --all` or plain `prune` sees it, and its image counts as in use. Pulls still use the host's own settings.

An overlay of Tailbound's own on the image's layers was rejected, since `rm --all` and then `image prune` would delete those layers.

What names the container can still delete it, as can `rmi --force` and `system reset`. A task that ends with its files gone has then not succeeded, and runs again. A service goes on without them until it restarts.

**Tests.** `no_prune_or_removal_of_all_takes_the_files_of_a_running_task` and `a_task_whose_files_were_deleted_by_name_does_not_succeed`. Only podman 4.3 was run.

**Cost.** `podman ps` lists tasks only with `--external`. A container that 0.6.0 started is safe from `rm --all` only after its next start.
