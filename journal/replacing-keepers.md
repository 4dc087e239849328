# A killed keeper had no successor for 6 s

## The problem

A fault run failed with "keeper-kill: host-4 has no keeper". The harness looks at least 6.2 s after its kill, and a successor usually takes 24 ms. The run's logs were not kept, so every way to such a gap was read.

| Way | Judged | Now |
|---|---|---|
| The keeper is killed while its thread frees a task's mount namespace. That wait cannot be interrupted, and the keeper's lock and sockets stay open until its last thread has ended | Possible. The wait is for the task's shared memory, and for a lock of the whole machine | The reaper holds and frees the namespaces. Nothing waits for a reaper |
| A killed keeper's namespaces were held by nobody, so a starved task freed its own under that lock. This has [taken 6.1 s](joining-cgroups.md#leaving-a-mount-namespace) | Certain: a new keeper held none of three | The old reaper still holds them, and the new keeper gives them to its own too |
| The agent's main loop waits for a cgroup or a disk, and only that loop replaced keepers | Possible | A thread of its own does (`keeper/succession.rs`) |
| The harness misses a live keeper | No. `/proc` lists every process that lasts through the listing, and only a dying keeper has no network namespace or command line | On this failure it prints the kernel stacks of the host's threads, and of every stuck or dying thread |
| No process on the machine can fork ([K22](bugs/K22.md)) | Possible on cgroup v1 | Open. A keeper cannot start without a fork |

[LCI-3](bugs/LCI-3.md) and [K31](bugs/K31.md) came in runs that had killed no keeper, so the second way cannot explain them. They stay untraced.

## How the reaper knows when to let go

- **The keeper tells it.** A later keeper has no socket to an earlier reaper.
- **The keeper deletes a file, as for FIFOs.** With agent and keeper both dead, an ended task's shared memory would never be freed.
- **It looks at the task's cgroup.** Opening the groups changes them, and the reaper would need the host's setup.
- **It looks in `/proc`,** which was chosen. It remembers one process in each namespace, and lists all processes only when that one has left.

## Cost

One more thread in the agent, and a hand-over between threads for each message of the keeper. The reaper makes one `stat` call every 0.25 s for each best-effort task.
Tasks that start after their keeper's reaper was killed free their own namespaces. The namespace that a container's runtime makes is still not held ([JNL-2](bugs/JNL-2.md)).

## Tests

In `hosts/programs.rs`: `reapers_free_a_batch_tasks_mounts_in_place_of_the_task_and_its_keepers` and `a_keeper_is_replaced_while_the_agents_main_loop_stands_still`.
