# Journal

Each essay records one design decision: the problem, the options with their numbers, and what failed. Models wrote them.
An essay is true of the time when it was written, and a later one may replace it. [The manual](../README.md#documentation) describes the product as it is now.

[bugs/](bugs) has a short record of each bug, named by its id. The [known issues](../docs/known-issues.md) say which are still open.

## Timing requests

- [What spans miss](blind-spot.md)
- [Timing requests at the port](request-timing.md)
- [One record for each request](request-record.md)
- [One source counts a task's requests](one-source-for-requests.md)
- [The latency sketch](sketch.md)
- [Decoding OTLP: a hand scan, kept for its memory more than its speed](otlp-decoding.md)
- [Coverage that neither overstates nor sticks](coverage-from-holes.md)
- [The least and the most misses](bounds-on-misses.md)
- [Counts that outlive an agent's crash](counts-through-a-crash.md)
- [A request that its client leaves is unknown](abandoned-requests.md)
- [What a silent replica or proxy counts for](silent-sources.md)

## Carrying and keeping measurements

- [Counting every span once, through relays that keep nothing](counting-once.md)
- [Moving a thousand hosts to another relay](changing-relays.md)
- [Overload must not feed itself](overload.md)
- [What a host costs the hierarchy](cheaper-relays.md)
- [50,000 hosts in one cell](fifty-thousand-hosts.md)
- [Catching up after an overload](catching-up.md)
- [An hour at 50,000 hosts](an-hour-at-fifty-thousand.md)
- [Fleet time on a starved host](fleet-time.md)
- [Latency history on disk](history-on-disk.md)
- [Telemetry through a power cut](durable-telemetry.md)
- [A history that servers agree on](agreed-history.md), and [at 50,000 hosts](the-agreed-history-at-scale.md)
- [Promises that the agreed history had weakened](history-promises-restored.md)
- [The history's books, in pages](books-in-pages.md)
- [Late imports and short disks](late-imports-and-short-disks.md)
- [When the servers' clocks step](repeated-seconds.md)

## Finding and throttling harmful work

- [The host controller](controller.md)
- [One estimator in place of the search's rules](estimator.md)
- [Preventing harm from writers and streamers](prevention.md)
- [One feedback loop on the host, which was not adopted](budget-loop.md)
- [Finding harmful jobs by experiment](paired-trials.md)
- [Meeting a new job at low speed](slow-start.md)
- [Steady harm after the credit is spent](spent-credit.md)
- [A service's own pauses](false-alarms.md)
- [Stalls of whole hosts](stalls.md)
- [Services with little slack](little-slack.md)
- [Programs that the controller had not seen](unseen-programs.md)
- [Protecting what a promise waits for](dependencies.md)
- [When throttling is not enough, or does harm](headroom-and-locks.md)
- [A neighbour that overruns its reservation](overruns.md)
- [Where a full cell's batch work went](full-cell-ablation.md)

## The guaranteed throttle

- [Knobs, and the floor](knobs.md)
- [What the floor costs](floor-baseline.md)
- [The floor, for a job that keeps to a rate](floor-for-steady-jobs.md)
- [Bounding bytes that have no baseline](unmeasured-bytes.md)
- [A floor that fails closed](floor-without-an-agent.md)
- [Service-wide floors apart from the history](floors-apart.md)

## Admission and capacity

- [Admitting on measurements](admission.md)
- [One capacity model for each program](capacity-model.md)
- [Load tests](load-tests.md)
- [Sizing from a trickle](sizing-from-a-trickle.md)
- [When declarations are wrong and there is no traffic](too-many-admitted.md)
- [Holding with a host lost](lost-host.md)
- [Scaling with traffic, and whose tail bars whom](autoscaling.md)
- [Sizing and placing services for full hosts](sizing-for-full-hosts.md)
- [A promise follows its calls](promises-follow-calls.md)
- [Counting hosts: the forecast and the savings](forecast.md)
- [A surge or a sick host during a rollout](surges-during-rollouts.md)
- [A health record for each host](host-health.md)
- [Replicas that share a limit](shared-limits.md)

## Placing batch work

- [Capping every host's writers for a service that shares their disk](shared-disks.md)
- [Limits that cost batch work and saved no window](limits-with-a-reason.md)
- [Placing batch work once](placing-once.md)
- [Moving batch work to where it does no harm](placement-by-harm.md)
- [Placing batch work by each service's budget](placing-by-budget.md)
- [Fair shares, backfilling and usage](fair-shares.md)
- [Where a harmless task's time goes](crowded-hosts.md)

## Deploys, endpoints and routing

- [Reserving a rolling deploy](rolling-deploys.md)
- [Canaries: which places run which version, and what counts as evidence](canaries.md)
- [Where a rollback goes](rollback.md)
- [The reconciler: changed jobs, stand-ins and one state machine](reconciler.md)
- [Measuring recovery](recovery-measured.md)
- [What is ready, and what is listed](readiness.md)
- [Withdrawing a silent host's endpoints, and leaving a slow host](silent-endpoints.md)
- [How long a replica serves after its endpoint is withdrawn](stopping-tasks.md)
- [The router](router.md)
- [Warning quiet callers of a stall](stall-warnings.md)
- [What the router costs](router-cost.md)
- [The router against its specifications](router-and-the-specifications.md)
- [Judging a promise by its callers](callers.md)
- [The gateway](gateway.md)
- [A version is good only on evidence](version-trials.md)
- [One function judges a version](one-verdict.md)
- [Every accepted file is a version, and no run is one](versions-and-runs.md)
- [A control tells a bad version from bad times](a-control-for-trials.md)
- [A rollback leaves the number of replicas alone](rollbacks-keep-the-count.md)
- [A proxied call gives what a direct one would](proxied-and-direct-calls.md)
- [Sharing a proxy's places and memory](proxy-admission.md)
- [Why every service was late in the same second](late-together.md)
- [Refusing a surge, and routing by true load](surges.md)

## Hosts and tasks

- [Tasks that outlive their agent](keeper.md)
- [How a task gets into its cgroups](joining-cgroups.md)
- [Containers inside the task's own cgroup](containers.md)
- [Giving unchanged programs what Docker gives them](what-programs-expect.md)
- [A host that works on a full disk](full-disks.md)
- [Logs through a keeper's death and a power cut](durable-logs.md)
- [A killed keeper had no successor for 6 s](replacing-keepers.md)
- [Whose process, and whose listener](whose-process.md)
- [A host says that it does not know](missing-evidence-on-hosts.md)

## Volumes and restores

- [Keeping stored data](volumes.md)
- [Proving a copy, and distrusting a restore](verified-copies.md)
- [A host's disk does not vouch for itself](volume-seals.md)
- [One hold after a restore or a recovery](one-hold-after-a-restore.md)

## Consensus and stored state

- [openraft on redb](consensus-library.md)
- [The restart gate](restart-gate.md)
- [Fixing the number of servers at founding](server-count.md)
- [Where the budget is checked, and what the state is made of](ledger.md)
- [Telling "refused" from "unknown" in the server](three-outcomes.md)
- [What a client may say about a write](client-outcomes.md)
- [Remembering ended jobs](job-records.md)
- [Keeping a server's memory and disk flat](retention.md)
- [Opening the data of 0.1.0](disk-format-2.md)
- [Opening the data of disk format 2](disk-format-3.md)
- [Numbered fields and rolling upgrades](numbered-fields.md)
- [Relays and hosts witness the servers' history](witnesses.md), and [so does each server's machine](machines-as-witnesses.md)

## Security

- [Keeping teams apart, and their quotas](teams.md)
- [Node trust: one authority in the ledger, and tokens that need no lookup](node-trust.md)
- [Signed assignments, fixed labels and stalled readers](keeping-others-out.md)
- [Taking a deleted secret off the disk](erasing-secrets.md)
- [Job users come from a counter](users-from-a-counter.md)

## Speed of the servers

- [Refusals that a release overtakes](overtaken-refusals.md)
- [Where an admission's time goes](admission-latency.md)
- [Planning a write before its turn](planning-ahead.md)
- [A burst pays for each host that it touches](burst.md)
- [One report in flight](one-report-in-flight.md)
- [Pipelining the batch lane](batch-lane.md)
- [Brief tasks wait on their hosts](brief-tasks.md)
- [Reads that grew with the wrong thing](slow-reads.md)

## Interfaces

- [Watching a service that another program runs](watch.md)
- [Importing Compose files and Kubernetes manifests](importing.md)
- [A migration before its service, and a replica on every host](order-of-services.md)
- [Files, runs and `exec`](shipping.md)
- [Routes and tasks' use: kept on hosts, read on demand](routes.md)
- [Reading job files](job-reader.md)
- [A dashboard that cannot look fresh when it is not](dashboard-in-place.md)
- [What the dashboard left out](what-the-dashboard-left-out.md)
- [Local clusters and the demo](local-clusters.md)

## Tests and benchmarks

- [The simulator](simulator.md)
- [The promise check](promise-check.md)
- [How near the fault runs come to their bounds](fault-run-margins.md)
- [The promise checker's last runs](promise-checker-runs.md)
- [Limits of the promises](limits-of-the-promises.md)
- [Checks that had been loosened](restored-checks.md)
- [Running the tests side by side](test-runner.md)
- [Judging the controller](judge.md)
- [Judging the search on real programs](real-scenarios.md)
- [The harvest benchmark](benchmark.md)
- [The cell benchmark](cell-benchmark.md)
- [A cell on one machine](local-cell.md)
- [A steady test run](steady-ci.md)
- [A cell benchmark that can judge](fair-cell-benchmark.md)
- [Where the time goes](where-the-time-goes.md)
- [Does 0.6.0 hold less well than 0.5.0?](orchard-alternated.md)

## Past measurements

- [The capacity model, measured](capacity-measured.md)
- [The router beside HAProxy, in stalls, cuts and bursts](router-measured.md)
- [The baseline](baseline.md)
- [Every must and aim after 0.1.0, with what was measured](musts-and-aims.md)
- [The measurements of 0.1.0](measurements-of-0.1.0.md)
- [Measurements after 0.1.0](measurements-after-0.1.0.md)
- [Harvest before rations](harvest-before-rations.md)
- [Harvest beside the earlier releases](harvest-measured.md)
- [The measured build at scale](measured-at-scale.md)
- [Forty million real spans a second](forty-million-spans.md)
- [Forty million spans again: coverage returns, and overstates one second](forty-million-spans-again.md)
- [What the fixes after c88506b cost in speed](cost-of-correctness-fixes.md)

## Reviews and trials

- [A fresh reading](review.md)
- [New users' trials](new-user-trial.md)
- [A trial of the agreed history and the upgrade to it](history-trial.md)
