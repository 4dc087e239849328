# CON-7: a version that never listened was rolled out

**Found by** a model tester.

**How it showed.** A promised service had no `ready` check. Its new version hung at its start, or listened on another port. The old replicas were stopped, and every request was refused.

## The rollout

**Cause.** A new replica that got no request in 10 s was taken as proven, though none could reach it.

**Fix.** A digest names the promised tasks that have yet to open a port that they were given. Without a `ready` check, such a replica is not proven while an old one runs that did open its port. It fails at the usual deadline.
A worker that never had a port is not affected.

**Tests.** `bad_versions::a_version_that_never_opens_its_port_replaces_only_one_that_did_not_either` and `deploys::an_old_replica_stays_until_its_successor_has_opened_its_port`, both seen to fail without the fix.

**Cost and limits.** One field in wire format 4. A version that gives up its port on purpose, or takes over a minute past its `warmup` to open it, needs a `ready` check or a longer `warmup`. [BCO-6](BCO-6.md) extends the rule to stop-first jobs and jobs without a promise.

## The refusals

**Cause.** Refusals were dropped until a task first listened, as if it could not have been published. One with no `ready` check is.

**Fix.** The agent tells the guard when a task is ready. Its refusals are then unknown, so its promise is not `kept`, and after 60 s they fail. Failing them at once would be truer, but would roll back
every slow starter that has no `ready` check and deploys today.

**Tests.** `watching::a_promise_is_not_kept_by_a_published_task_that_never_listens`, seen to fail on the program before the fix, and
`connections::a_task_that_is_published_and_never_listens_has_refused_its_clients`.

**Cost.** A promised worker that never listens now fails the connections that anyone makes to its `PORT`.

**A new bug from the counting of refusals.** A fault run then found 998 of 1,000 spans at a coverage of 1, every 5 s. The counter declares a port and never listens. After its first 60 s
the agent's own refused check of that port became a request that does not count, and took a span with it. A refused check now leaves nothing:
`a_refused_check_leaves_nothing_that_a_span_could_be_paired_with`.

**State.** Fixed, judged by reading. The last test is now `a_refused_check_is_no_request`.
