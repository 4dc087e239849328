# Containers inside the task's own cgroup

## The problem

A container must be measured, throttled, frozen and killed like any task, so it has to be in the task's cgroup. But
podman and runc both want to make cgroups of their own.

## Options

Only the last was run. The others were ruled out from how the tools and the cgroup layout work.

| Option | Why not |
|---|---|
| `podman run --cgroup-parent` | It takes one path for all controllers, and on v1 the agent's own cgroup may differ in each. A v1 disk cap does not reach child groups, and a v1 cpuset cannot shrink beneath one |
| `podman run --cgroups=disabled` | podman allows it with crun but not with runc |
| Any `podman run` inside the task's group | podman takes machine-wide locks. A best-effort container frozen while it holds one would block a guaranteed container's start. Secrets would also land in podman's database |
| podman for the image, runc for the process | Chosen |

The agent has podman pull, create and mount, outside the group. The keeper's child joins the group, takes a mount
namespace in which the cgroup file systems are read-only, and runs `runc --rootless=true`, which carries on when it cannot
make cgroups. The container's `/proc/PID/cgroup` is then the same as runc's in every hierarchy, and a test asserts that.
Nothing in the guard or in `isolation` knows about containers.

## What it costs

We write the runtime configuration ourselves, so [the filter on system calls](bugs/K40.md) is ours too, and [runc is the init](what-programs-expect.md). The
container gets what a bare command gets: the job's user, no capabilities and no way to gain any. The image's `USER` is
ignored, since honouring it would let a job be root on the host's network. Images that insist on root do not run; mapping
a user namespace for each job is the way to lift that.

It was tested with podman 4.3.1 and runc 1.1.5 on cgroup v1, and on cgroup v2 with Linux 6.1 under QEMU.
