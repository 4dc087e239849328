# BOP-11: a replica ran twice on one volume after the task folder was emptied

**Found by** a model tester, at 273a428.

**How it showed.** The task folder was emptied, and the agent started with a moved data folder, or in another cgroup. An old process in a session of its own went on writing beside the new one.

**Cause.** A keeper whose folder is deleted killed only process groups. The new agent looked for old tasks only in its own cgroups.

**Fix.** The keeper kills each task's whole cgroup. That alone would leave up to a second of overlap, and fail with a dead keeper. So the volume folder also records where the
cgroups are, and an agent with a new task folder ends their tasks before it starts any.

**Tests.** In `volume_safety`: `a_replica_that_has_lost_its_task_folder_is_killed_before_it_starts_again` and
`a_keeper_whose_folder_is_deleted_kills_a_process_in_a_session_of_its_own`.

**Cost.** One small file. If such an old task will not die, the agent does not start.

**Left.** Without cgroups, or if the volume disk is mounted only after the agent has started, only the keeper ends the old tasks.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
