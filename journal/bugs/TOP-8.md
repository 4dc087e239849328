# TOP-8: an agent that was given root left its old tasks running, unseen

**Found by** a model tester, at c6735949.

**How it showed.** After "run the agent as root and enrol it again", every task ran twice, and two copies of a replica took writes.

**Cause.** Each user has its own default task folder, and an agent looked only in its own. The steps left out the teardown.

**Fix.** An agent with no task folder yet looks for the same host's folder under other users, and refuses to enrol or start until that is torn down. That also covers a change from root.
The manual gives the whole procedure.

**Test.** `an_agent_changes_its_user_only_once_the_old_users_tasks_have_ended`.

**Cost.** The teardown is needed even if the old tasks have died. A local user can hold up a host's first start by making such a folder, which the refusal names.

**Left.** The old folder is not found under a `--task-dir` that the new agent is not given. An agent without root finds it only if the data folder has the same path.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
