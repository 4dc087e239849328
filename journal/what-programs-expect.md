# Giving unchanged programs what Docker gives them

## The problem

Real programs failed in ways that our own workloads never showed. `initdb` and `ssh` refused a user id with no name. A JVM
in an image with a 512 MiB limit chose a 30 GiB heap. A prefork worker lost the items in progress at each stop, because its
children got SIGTERM too. Three tries of a 32 MiB job left 91 MiB in `/dev/shm`, outside any budget.

## A name and shared memory for bare commands

| Option | Verdict |
|---|---|
| Add the user to the host's `/etc/passwd` | Changes the machine, and leaks entries at each crash |
| A systemd `userdb` drop-in, or `nss_wrapper` | Programs that read the file themselves, as static Go programs do, see nothing |
| Delete the user's files from `/dev/shm` when a task ends | Tasks of one job share a user, so one task's end would take another's files |
| A mount and an IPC namespace for each launch | Chosen: the kernel frees both with the last process, even with the agent dead |

Only the last was built. The copies of `passwd` and `group` lie in the task's own tmpfs, so a restart needs no disk. The
keeper's helper mounts, not the task's process: mounting takes a machine-wide lock, and a best-effort process would hold it
at idle priority. The known gap is that replacing `/etc/passwd` on the host detaches the mount in running tasks.

We missed that a task's namespace keeps every file system in use. The fault run showed it: after a power cut it mounted the
servers' disks again, and got the old, shut-down ones back. Unmounts reach a task only from shared mounts, so the keeper
shares those of a namespace that is not the machine's own.

Together with the process limit's cgroup and the [spare records](full-disks.md), this makes a launch dearer. 3,000 tasks of
`true` on one four-core host with cgroup v1 took 3.2, 3.5 and 3.5 ms each before, and 3.7, 4.1 and 4.3 ms after (release
builds, run alternately on a quiet machine). The three were not timed apart.

## An init for images

| Option | Verdict |
|---|---|
| Mount `catatonit` or `tini`, as podman does | One more package that a host may lack |
| Mount our own program | It needs the host's C library, which the image may not have |
| A static init, compiled in | A second build, with its own `exec` search and error path |
| Make runc process 1 | Chosen. It already reaps every child and passes signals on |

The keeper's helper makes the process namespace, and runc is told to make none. The price is that `/proc/1` belongs to
root, and that runc 1.2 discourages a container with neither a cgroup nor a process namespace of its own making. If it ever
refuses one, build the static init. One trap: without cgroups a task is found by its session's id, which the process wrote
down itself. It would now have written 1, and a signal to group 1 goes to every process, so it asks `/proc/self`.

We meant to send `STOPSIGNAL` through runc, but runc keeps SIGWINCH, which is what Apache's image asks for. The agent
signals the command itself.

## Who gets SIGTERM

Docker signals the main process only, and systemd by default all. With the main process only, `sh -c 'a; b'` dies and its
child is killed unasked, which our earlier rule handled. So the main process goes first, and whatever outlives it is asked
then. Both kinds of program keep their time.

## Left as they were

- **Open files.** A soft limit of 1,024 would spare programs that use `select` a crash by giving them `EMFILE` at the same
  point, and would break every server that holds more connections today. Images now get the same 65,536 as bare commands.
- **Umask.** Each job has its own group, so 027 would keep one job from reading another's results, which pipelines rely on.

## A killed process fails a batch task

`head | sort | gzip` with `sort` killed exits with 0. `memory.oom.group` would end the whole task, but only on cgroup v2. The
agent instead reads each task's count of kills every second and at its exit, and stores the verdict before it removes the
group that proves it. A service is not ended for a worker, since its parent starts another; it reports the count each time
that doubles, so a crash loop cannot flush the events.
