# A host that works on a full disk

## The problem

With the task disk full for 4 s, tasks that ended stayed `running` for ever. The keeper's warning about the disk went to its
log on that disk, and the logging library reported that failure with `eprintln!`, which panics. It took the future that
was watching the task with it. Behind that one line were four more faults.

## A restart must need no room

A process that is not written down could be started twice, so a launch stores two records first.

| Option | Verdict |
|---|---|
| Launch anyway, and write later | An agent's crash in between starts a second copy beside a database |
| A ballast file, deleted when the disk fills | A filler that is still writing takes the room first |
| Records in `/run` | Verdicts would be lost at a reboot, and a second folder must be found and removed |
| A spare file beside each record, overwritten in place and swapped in | Chosen. It costs two small files for each task |

## Whom to end

The guard looked at one task's folder at a time, by path. It missed deleted files that were still open, a container's own
layer, many small tasks, inodes, and anything deeper than `PATH_MAX`. It now adds up by job, and ends only as many tasks as
restore the reserve. What is already being deleted counts as free; otherwise each second of a slow deletion costs one more
task. Project quotas would be exact, but need a file system that was made for them.

Taking no work needs a lower threshold than ending tasks. At 4 GiB, a laptop with 3 GiB free could not run the demo.

## Whose failure it is

A task that fails on a disk that others filled should keep its retries. But if every such failure were free, a filler would
visit every host. The keeper therefore reads how much a process wrote before it reaps it, and only a task that wrote and
holds little is excused. A job that only calls `fallocate` outside its folder [got past this](bugs/K34.md).

## Deep folders

The standard library deletes by recursion, and 16,000 levels overflowed the agent's stack at every start. A larger stack
only moves the limit, and one descriptor for each level meets the next one. The walk holds one folder open, climbs by `..`
and checks that it has arrived where it came from.

## Log floods

The limit of 16 MiB a second was for each task, so 30 floods cost the keeper 0.93 cores at normal priority. All best-effort
tasks now take turns within one such limit, and the same floods cost 0.12 cores (one run of a debug build on a shared
machine, so only a functional check). That would have let an exit be reported before the task's last lines were
copied, so the keeper empties the pipe first.
