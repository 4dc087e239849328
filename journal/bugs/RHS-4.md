# RHS-4: without root, a replica runs twice after the task folder is emptied

**Found by** a model tester, at 20266f3b.

**How it showed.** A replica's server had a session of its own. Its agent was stopped, the task folder was emptied, and the agent started again. Two processes then wrote to one volume.

**Cause.** Without cgroups, the keeper's `kill_all` misses a child that has called `setsid`. The fix of [BOP-11](BOP-11.md) relies on the keeper there.

**Fix.** Without cgroups, a kill takes the descendants of the task's session too.

**Test.** `a_keeper_whose_folder_is_deleted_kills_a_process_in_a_session_of_its_own` no longer needs root. `a_kill_takes_a_child_in_a_session_of_its_own` covers that back end under root.

**Cost.** Each such kill reads every process's parent from `/proc`.

**A daemon whose parent has exited** was still missed. Without cgroups, each task now gets a number that names its host as its soft limit on file locks, which Linux ignores and every child inherits (`brand.rs`).
Three things kill all processes with that number: an agent that finds its task folder empty, a keeper whose folder is deleted, and a teardown. Each reads `/proc/PID/limits` of every process.
The tests are the one in `brand.rs` and, without root, `a_daemon_whose_parent_has_exited_is_killed_before_its_replica_starts_in_a_new_folder`.

**Rejected.** Daemons write over their environment and close their descriptors. A main process that adopted orphans would keep them as zombies.

**Left.** A daemon that was launched by the keeper of an earlier release, or that has changed that limit. An agent with a hard limit on locks cannot set the number.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
