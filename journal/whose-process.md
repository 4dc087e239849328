# Whose process, and whose listener

Covers RHS-4, LOP-1, LOP-2, LOP-7, MEX-3, BOP-11, TOP-8, PUB-20 and XMO-2.

## The problem

Without cgroups a task was a session, whose number was in a file in `TMPDIR`. A daemon, an `exec` command's child and any task whose file was cleaned away all outlived their task, and wrote beside the next replica.
Since a replica's daemon could outlive it, the agent also had to guess which listeners at a fixed port were the job's own. Four rules did that (`leftovers.rs`), and a stranger still passed them.

## Processes

| Option | Judged |
|---|---|
| Lock the records against systemd-tmpfiles, and remember `TMPDIR` | Mends two ways to lose a record, and no daemon |
| Allow volumes only on hosts with cgroups | Breaks `tailbound dev` without root, and leaves daemons running |
| The keeper locks the host's name for the whole machine | The lock goes with a dead keeper, and keepers of 0.5.0 do not take it |
| **Name the task in a limit that Linux ignores** | Chosen. It already named the host. Now the hard limit on file locks does, and the soft limit names the task |

A task is now its session and every process with its number. So a daemon is measured, frozen and killed with its task, as under cgroups. The records moved to the task folder, as files with no folders, since a full disk refuses a new folder.
Tasks of 0.5.0 are given a record and the number when a new agent first sees them, so the upgrade replaces the keeper.

An agent's first start also looks for the task folders that other users' keepers and reapers name on their command lines. Each folder has a readable copy of its cluster's certificate.

**Cost.** Each listing of processes makes one more system call for each. A task cannot raise `ulimit -x`.

**Limits.** An unprivileged process can put no mark on its descendants that they cannot take off, so a daemon that sets `ulimit -x` escapes. So does one that had lost its parent before the upgrade.
A host still runs twice if its user and its task folder both change while keeper and reaper are dead. It also does if its data folder moves, its task folder is emptied, its keeper is dead and its volume disk is mounted late, all at once.

## Listeners

With daemons gone, a listener at a fixed port is the replica's own or a stranger's. A replica turns ready only on its own: by the socket's user where jobs have users, and otherwise by its processes' descriptors. `leftovers.rs` is deleted.

The proxy that `docker run -p` starts cannot be told from a stranger: both appear after the launch, outside the task. So such a job says `external = true`.

- **Asking at every probe** was rejected. A proxied replica would lose its traffic at the upgrade, before its file could say so.
- **Asking at `PORT` too** was rejected. That range is the agent's, and `docker run -p $PORT:80` is common.

**Cost.** One query of the kernel for each good answer of a replica that is not ready yet. A proxied job with a fixed port must change its file.

**Limit.** A replica that closes its port while it is ready stays so if a stranger takes the port before three probes have failed.

## Later: the last line of defence

RHS-4, BOP-11 and TOP-8 each had a remainder in which the agent's records of a task were gone. The kernel's are not: before a launch, the agent looks in `/proc` for a process that has one of the replica's files open for writing,
and waits, naming it (`volumes/writers.rs`). A volume disk that is mounted late now also ends the tasks that it names.

A lock that the task inherits was rejected, since daemons close their descriptors. Counting readers was too, since a backup would keep the replica down.

**Limit.** A process with no mark and no open file is the same as any other of its user's, so one that opens its files only later is missed.
