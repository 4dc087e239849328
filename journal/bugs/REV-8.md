# REV-8: a read error at an agent's start killed every task

**Found by** a model reviewer, who read the code at 273a428.

**How it showed.** An agent that could not list its tasks' folder found no records. It would kill the tasks as strays, and delete their working folders.

**Cause.** Any error was taken for "nothing is there". The same held in these places:

| What could not be read | What followed |
|---|---|
| A task's `run` file or its process, at a keeper's start | The task counted as ended |
| A process, for lack of descriptors | It counted as ended |
| `setup`, or the folder above the task folder | The agent could take a new folder or new cgroups, beside its running tasks |
| `latest` | An old assignment could stop tasks |
| A log's folder | New output went into the segment for offset 0 |

**Fix.** In these places only a missing or damaged file means "nothing". On any other error the agent exits and names the file, and its tasks run on.
Failed syncs of a log, and of the volumes' move at an upgrade, were dropped in silence. They are now logged.

**Tests.** The two in `hosts/read_errors.rs`, and `record::tests::a_folder_that_cannot_be_listed_does_not_pass_for_one_with_no_tasks`. No test runs out of descriptors.

**Cost.** A file that stays unreadable keeps the agent down until an operator mends or deletes it.

**Left.** A list of cgroups that fails still reads as an empty one.

**Later.** [Release 0.6.0 changed the mechanism](../missing-evidence-on-hosts.md).
