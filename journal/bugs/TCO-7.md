# TCO-7: an agent's restart during a server outage lost teams' CPU usage

**Found by** a model tester.

**How it showed.** A task used 3 core-seconds and ended while the server was down. Its agent was restarted, and its team was charged nothing.
A replica in a crash loop lost its ended launches in the same way.

**Cause.** A launch's cgroup is removed when it ends. From then until a server confirmed the report, its CPU time was only in the agent's memory.

**Fix.** Before it removes the group, the agent adds the launch to the task's `spent` file. It reports the sum of all launches, also when it
starts, before any status. The ledger counts only what is more than it has heard, so nothing counts twice.

**Tests.** `teams::launches_that_ended_while_the_server_was_down_are_charged_by_the_next_agent` among the host tests, and the one in `spent.rs`.

**Cost.** One small write, without a sync, for each best-effort launch. If the disk is full, the sum stays in memory alone, and the agent warns.

**Rejected.** A list of unconfirmed launches grows without bound in a crash loop.

**A bug that the fix caused.** The sum was stored only when a launch ended. After a reboot it fell, and the replica was not charged until it had used that much again. A model tester found this.
Each reading is now stored before it is reported, which is one small write a minute for each best-effort task. Only the tester's script covers the reboot.

**A second one.** That file is not synced, so a power cut could take it, as an emptied task folder did. The agent now keeps a copy of all sums in its data folder, which another thread syncs (`spent_copy.rs`).
The copy counts only in the same cluster and epoch, since others reuse task ids. It costs a synced write a minute, and one when a best-effort replica, or a batch task that is in the copy, ends.
The tests are `teams::a_replica_is_charged_on_after_its_host_has_lost_its_sum_or_its_whole_task_folder` and the one in `spent_copy.rs`.

**The copy is gone.** The sum was still lost with both folders. A task that may have lost its sum now [begins another](../counts-through-a-crash.md#cpu-time), and the same test passes with no copy.
