# A promise follows its calls

It builds on [version-trials](version-trials.md), [a-control-for-trials](a-control-for-trials.md) and [sizing-for-full-hosts](sizing-for-full-hosts.md).

## The problem

In [a new user's trial](new-user-trial.md), a catalog renamed one field. It answered in time and with 200, rolled out with exit 0, and failed every request of its caller, which then doubled its replicas.
`why` showed the caller's own earlier rollout. `plan` accepted 1,600 requests a second on top of a dependency that promised 200.

## Rolling back for a caller

The rollback lands on another team's job, so a coincidence must not be enough. The other options were ruled out by reasoning, and not built.

| Option | Outcome |
|---|---|
| Compare the caller before and after the deploy | Any fault of its own at that time convicts. It only opens an inquiry now |
| Link each of the caller's requests to the replica that it called | It needs trace headers to pass through the caller, which most programs do not do |
| Send some of the caller's hosts to each version, at the same time | The best control, but a caller on one host cannot be split, and routers would need a second list. Not built |
| Watch the caller improve when a control starts | One control beside 20 replicas moves its failures from 100% to 95% |
| Alternate, and compare the pooled counts | Requests in a burst are not independent, so one burst in the right spell would convict |
| **Alternate, and require every slice with the version to be worse than every slice without** | Chosen (`planner/src/trial/spells.rs`). The pooled counts must also pass the rollouts' own test |

Servers move the traffic by giving routers fewer endpoints, so no router changed. The log has the witnesses and the present spell. The counts are in the leader's memory, since a spell that spans a failover says nothing.

Seeded tests convict none of 1,600 callers whose fault turns on and off at random, with mean spells of 2 to 10 s. They convict at least 90 of 100 versions in one inquiry, down to one that fails 2% of the caller's requests.

### Wrong guesses

- **That a rollout starts all its replicas at once.** It starts one, and the others wait for old replicas' room. Holding every old replica left the version on one host, and a test with that host at fault convicted it.
  One old replica may now go first. That costs about 10 s more of the bad version, and its rollback has to start a replica.
- **That the model's estimate says what a control can carry.** The estimate reaches 50 times a measured rate, and gave one control the traffic of eight replicas. The bound is now twice what it has held or was sized for.
- **That the caller's autoscaler was the only place.** Its failures also became a knee in its profile, and a busy failing replica added one more. `capacity/failures.rs` answers for all three.
- **That the danger ends with the verdict.** On real processes the caller went from two replicas to four, 6 s into the rollback, on the last failures and a burst of requests.
- **That timing is evidence enough for `why`.** It blamed a good version for the caller's own fault, which an inquiry had just shown. Hence the `acquitted` event.
- Two dependencies that are deployed together would have their spells in step. So they take turns.

## Counting calls

A router counts calls by callee, since its addresses do not name the caller. An address for each caller would make the count exact, but splits the balancer's state or needs a counter beside it, and running tasks keep their old addresses. That was not built.
The planner divides each host's calls by the requests of the callers there, and subtracts those that are known (`chain/fanout.rs`).
Spreading rare calls over a fixed 10 s made the first figure 11% low, whenever reports had only just begun. The span of the reports is used now, and under 50 calls are an estimate.

A dependency is not simply sized as if it had promised its callers' sum. Another team's file could then claim any CPU from its quota. Each replica keeps its share of the job's own promise, or what it is known to hold, and `max_replicas` bounds the rest.

## On real processes

A model ran nginx in front of Flask under gunicorn, which called another team's Node.js catalog twice for each request. Each had two replicas, on three hosts that shared two CPUs of a busy machine, at 60 requests a second.
There were two runs, before and after the last two changes above.

| Step | First run | Second run |
|---|---|---|
| Calls counted for each request | 1 and 2 | 1 and 2 |
| 5,000 a second at nginx | Refused: the catalog serves at most 2,450 | Refused: 2,509 |
| p50 under 1 ms at Flask | Refused: the catalog takes 3.4 ms | Refused: 2.0 ms |
| A good catalog | Rolled out in 16 s | 17 s |
| A catalog that renames a field | Exit 4 after 46 s; 619 requests failed | 44 s; 623 |
| Flask's replicas after that | **4** | 2 |
| Flask fails by itself during a good deploy | Rolled out in 27 s, and **named as the cause** | 28 s; "none found" |
| Flask promises 400 a second | The catalog grew to its 3 replicas | The same |

So a bad version still costs its callers about as much as 10 s of full outage. A surge, a lost host and batch work were tried as causes only in seeded tests.

## Not done

- Jobs that stop first are not heard, and reserved jobs do by default.
- Calls through a job with no promise are not counted, since hosts do not report its requests.
- The cost to a server of following chains was not measured at scale.
