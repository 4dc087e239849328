# K34: a task that filled the disk from outside its folder visited every host

**Found by** the project's own review of [full disks](../full-disks.md), and shown by a model tester at c88506b.

**How it showed.** A task with no retries called `fallocate` in a shared temporary folder until the disk was full, and failed. It was run on all three hosts.

**Cause.** A failure on a full disk is excused if the task wrote little and holds little in its folders. The kernel counts no `fallocate` as written.

**Fix.** Before it excuses a task, the agent searches the disk for files that the job's user owns and has changed since the launch (`litter.rs`). If the disk would have its
reserve without them, the task fails.

A limit on excuses was ruled out: it would still fill a second host, and fail innocent tasks.

**Test.** `full_disk::a_task_that_fills_the_disk_from_outside_its_folder_fails_and_its_victim_does_not`, which fails on the earlier program. The tester's script passes.

**Cost.** While tasks fail on a full disk, the supervisor stands still for up to 1 s in 10.

**Left.** The search ends after that second, having seen the open and the shallow folders first. An agent without root cannot tell jobs' files apart. An image still needs room to restart.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
