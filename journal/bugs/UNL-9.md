# UNL-9: a new team read the events and job records of a removed team of its name

**Found by** a model that read the manual and the code.

**How it showed.** The manual warned of it.

**Cause.** Events, records, reports, usage and idempotency keys all go by the team's name.

**Fix.** A team that takes a removed one's name has an *origin*: its first event, its first job id and its time. The old team's ended jobs and records are deleted then. A token of the team is shown nothing from before the origin, and has idempotency keys of its own. To refuse the name for good was simpler, but the manual says that a name can be used again.

**Test.** `teams::a_new_team_is_shown_nothing_of_a_removed_one_of_its_name`.

**Cost.** An operator loses the old team's job records when the name is used again, and keeps its events, reports and usage.
