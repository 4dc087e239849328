# What the dashboard left out

Bugs: WEB-23, WEB-24, WEB-26 to WEB-30.

**Verdicts (WEB-28).** Pages worked each state out from several fields, so a new state, such as `unproved`, appeared on none. The server now words them:
`marks` on each job, `in_words` on one job's report, `hold` on the cluster. The report's sentence comes from the function that `tailbound report` calls.

**Teams (WEB-23, 27, 29, 30).** The server took other teams out of each answer and did not say so. `GET /v1/cluster` now names the team in view, and a host's usage counts what it leaves out.

**Refusals (WEB-26).** Only three kinds of the planner's refusals became events, and none that the ledger made when it applied a command. From cluster version 3 every refusal
of a job's file does. A failed `If-Match`, a mistaken command and a rollback that the ledger refuses do not: the leader repeats its own rollbacks, and would flood the events.

**Rates by route (WEB-24).** Each replica's rate was over its own life, so traffic that moved to a new replica counted twice.

| Option | Two replicas share 150 a second; 15 s ago a third joined | 15 s ago one was replaced |
|---|---|---|
| Each replica's own life, as before (worked out) | 188 | 150 |
| All counts over the longest life (worked out) | 150 | 94, since the ended replica's counts are gone |
| Scale to the seconds in which all ran (chosen) | 150, measured after 12 s | 150, worked out |

It costs one more question to one host, and a second round while a replica is younger than the period. The agents' `route_request_rate` still has the first row's error for a minute, since a host knows only its own replicas.
