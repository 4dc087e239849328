# A host says that it does not know

Each of these took a lack of evidence for an answer.

| Bug | The guess | Now | Cost |
|---|---|---|---|
| HOST-10 | A task that nobody saw alive at its `timeout` had ended in time | An exit that is first seen after an unwatched deadline is unseen, so the task runs again. With no agent, the keeper stops a task at its `timeout` | A rerun that uses no retry. An agent that returns during the stop sends a second SIGTERM |
| PUB-8 | On cgroup v1, an adopted task that had touched its limit was killed for it | The new agent sets its own alarms. A kill from before then names both causes | A rerun that uses no retry |
| REV-8 | Cgroups that cannot be listed have no children | The agent's start and the teardown fail, and name the folder | None |
| LOP-4 | No volumes in root's default place meant that they were deleted | The teardown fails, and names the agent's user | None |
