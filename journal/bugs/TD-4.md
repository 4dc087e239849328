# TD-4: a task was declined for memory that nobody had left

**Found by** a model tester, before the change of PUB-7 was released.

**How it showed.** A database kept 250 MiB in System V shared memory, on a host of 400 MiB. At each of five restarts its successor was declined once, with
"ended tasks left 250 MiB in this host's tmpfs folders; delete those files". Batch tasks that used `/dev/shm` did the same to the next task.

**Cause.** The host counted all shared memory that is charged to its cgroups and to no live task. The kernel freed a task's own namespaces about 300 ms
after its end, and `memory.stat` lagged by up to 400 ms more.

**Options.** Waiting before a decline would need a constant that depends on the kernel. What can stay is in the host's own tmpfs mounts and
System V segments, so their use now bounds the count.

**Test.** `hosts/memory.rs`: `a_tasks_own_shared_memory_is_not_held_against_the_next_task`.

**Left.** If other programs keep over 5% of the host's memory in tmpfs folders, such a task can still be declined once. It is placed again within a second or two.
A tmpfs that is mounted with `size=0` does not report its use, so what is left there is not counted.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
