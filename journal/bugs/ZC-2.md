# ZC-2: a task is refused for shared memory that is about to be freed

**Found by** `memory::a_tasks_own_shared_memory_is_not_held_against_the_next_task`, on a machine that had gigabytes of other files in a tmpfs folder. The code is the same in 0.6.0.

**How it showed.** Four batch tasks each wrote 800 MiB to their own `/dev/shm`. Seven starts were stopped, five of them with "ended tasks left 800 MiB in this host's tmpfs folders". Every task succeeded in the end.

**Cause.** The kernel frees a task's own tmpfs a moment after its end, and charges it to the groups above until then. `shared_by_ended_tasks` tells that from real leftovers only by capping the charge at what all of the host's tmpfs folders hold. Anybody else's files lift the cap. This was read from the code.

Open.
