# A fresh reading

The ledger and planner were read line by line, the receiver, isolation, log storage and metrics against their specifications,
and the docs for caveats that hide a bad default.

## The ledger and the planner

No request or report was found that makes `apply` panic, and no decision depends on hash order or a clock. The faults were in
what happens when two things overlap. Each has a test in `planner/tests/decisions`.

| Fault | Found by | Fix |
|---|---|---|
| A command named a task by an id that its draft had only foreseen. An entry committed in between took that id, so another job's task was stopped | The simulator. The reading missed it | The draft adds an `Expect` for each such id |
| A repeated write was confirmed although the write before it, in the same entry, had conflicted | Fixing the above | After a conflict, only reports and dispatches apply |
| A bad version that was scaled in mid-deploy was never judged, and stayed `deploying` | Reading, and the random test | Every replica of an untried revision is judged |
| So did a rollback or a scale whose replicas crash | Reading | They end as `failed` |
| A host that missed a deploy kept its old version for as long as the new one was in breach | The random test, in 3 of 4 runs of 2,500 seeds | After a rollout, readiness is enough |
| `scale` put a service that had grown from 0.4 to 2 cores back to 0.4 | Reading | It keeps its CPU per request |
| A full batch queue refused guaranteed work | Reading | The limit binds best-effort work only |
| A finished job ran again without a secret that had been removed | Reading | The run is refused |
| Two jobs dispatched together got one fixed port | Reading | One such task a host in each round |
| A promise was `holding` while one of two replicas kept crashing | Reading | It is `at_risk` |
| Each idempotency key kept all its job's placements for a day | Reading | They are bounded in sum |

For foreseen ids, comparing the id counters would have been less code, but two shifts can cancel, so the check is on what the id
stands for. After the fixes, 5,000 simulator seeds pass. So did 10,000 seeds of the random test, before the first two.

## Specifications

| Against | Found |
|---|---|
| OTLP | Statuses, partial success and JSON match. The 20 MiB limit is ours: the specification recommends 64 MiB, a whole agent's allowance |
| cgroups | A CPU quota above the agent was ignored, so a container could sell cores that it did not have. A job's weight assumed replicas of one size. One device that refused a disk cap left the later ones uncapped |
| tc | A restarted keeper put every job's class back to the full rate |
| openraft | Nothing. `save_committed` is lazy, which the contract allows when reads wait for the leader's commit, as ours do |
| Prometheus | The text format had a bucket at 1.8e308. Agents and relays answered in OpenMetrics whatever was asked |

The disk and tc fixes have no test of their own.

## Caveats

- **A sampler in a job's `env`** passed for full coverage unless it marked its spans, which Python's does not. The agent knows
  the variables, so it now counts on them.
- **`/metrics` on a server without a quorum** gave old cluster figures as current, even to a token revoked since.
- **Retries across an agent's restart** were left alone at first: a fingerprint on disk can drop the only copy of spans that
  died with the agent. [They are now recognised](counting-once.md#restarts-of-an-agent).
- **With agent and keeper both dead, nothing reacts,** and that stays. Tying batch work to the keeper's life would make one
  fault cost every task, to cover two at once. A floor that already stands [now outlives both](floor-without-an-agent.md).
- **A restore stopped the cluster that the backup came from,** which was its fence and a trap for a rehearsal.
  [It now does so only on request](node-trust.md#a-rehearsal-must-be-harmless).
- A job's `blocked` reason was that of its first cause. It is now rewritten every 10 s.

## Tests that were changed after a failure

| Test | Verdict |
|---|---|
| `floor.rs` | As strict. The baseline moved 0.35 s later; the deadline and the 60% did not |
| `a_damaged_folder_is_set_aside_and_refilled` | Unchanged. The server was fixed |
| The reboot test | As strict. It now also checks that the task ran twice |
| `tasks_outlive_their_keeper` | Weakened: it took one run or two on any kernel. It now demands the one that applies |
| The deploy tests | They waited out the moment in which a rollback could be lost. They no longer do |
| Host sizes in `decisions` | As strict: the same replicas fit, under the new headroom rule |
| Two services that hurt each other | Weakened: the newer had become `reserved`. It now runs with both classes |

## The design

The code was then read for where each decision lives, and searched for repeated lines, unused items and unused dependencies.
No behaviour or format changed.

| Found | Done |
|---|---|
| The task lifecycle was pure, but sat in the agent's crate. The ban on clocks did not cover it, and the simulator depended on the whole agent to get it | It is `core/lifecycle` (5966b04). The simulator now depends on cores alone |
| Four programs waited for a stop signal in their own words, and two served `/metrics`. Those two had drifted apart: one had been given the right format, and the other not | `transport::daemon` (496ab10) |
| The cores' ban missed `elapsed`, `sleep`, the environment and listeners | Added. No core used them |
| The simulator had its own copy of the leader's two lanes, so a change to one was not seen by the other | `core/lanes`, which both drive ([how](simulator.md#one-home-for-the-lanes)) |
| Three copies of an idle host's digest, four unused dependencies, and two status fields that nothing read | `Digest::idle`; removed |

The search for repeated lines gave 105 pairs, 95 of which matched in shape alone. It missed the stop signals, which shared no
lines. Three hash maps and one persistent one remain in the cores, and no result depends on their order.

Left as it is:

- **A few rules stand beside their I/O**, and [the architecture](../ARCHITECTURE.md) lists them.
- **Each retry loop has its own pauses.** They differ in what ends them, and a shared backoff would save a line or two in each.
- **Job files have their own parser of amounts.** The lab's flags use `humantime`, but a job file must refuse spellings that
  other tools read differently ([why](job-reader.md)).

## A second reading

The 7,500 lines that were added after 2624eb3 were read in the same way: the lanes, the follower's quorum check, the ledger's encoded
tables, the feed's healing, revocation, the keeper's lease, the controller's search and the moves of batch tasks. The lab's code
was left out. Each fault lay where a new rule met an old one.

| Fault | Shown by | Fix |
|---|---|---|
| The floor's CPU quota is 48% of a job's earlier use. A job that slept through its first half second got 0.004 cores for as long as the breach lasted | The controller's model of a host, after 600 s | An idle job gets no quota |
| Harm at a trial's first step meant harm at any speed. But the slow start begins at the rate that another job proved harmless, so a writer that was safe at 8 MB/s was frozen for good | The same model, in 3 seeds of 3 | Only the lowest step counts as the first |
| That rate also overrode the low steps of a suspect's return, and could be learned while the service had no traffic | Reading | Neither happens |
| Removing the live leader answered 504 and left its certificate valid: it had handed over, so it could not write the revocation | Real servers, 4 times of 4 | Its successor removes it (c799b1e) |

Two things were kept, and the manual states them. A job that arrives under a lasting floor is held to 44% of its start-up. A busy reserved
task yields from 90% of its reservation on ([why](overruns.md)).

Three new fuzz tests found nothing:

| Test | Damages or varies | Longest run |
|---|---|---|
| `feed/tests/feed/damage.rs` | One number in a tenth of all messages between hosts, relays and replicas. Copies of a history are left whole | 3,000 seeds |
| `transport/src/enrol/fuzz.rs` | Bytes of certificates and join tokens, none of which may then be accepted | 40,000 cases each |
| `ledger/src/encoded.rs` | Events and idempotency keys, through a snapshot, against plain collections | 256 cases each |

The ledger's blocks are not fuzzed with damaged bytes. It panics on those by design, and trusts the snapshot's checksum to keep them out.

No source file is over 400 lines, and no dependency is unused. The search for repeated lines gave 30 new pairs, 29 of them alike in shape
alone. The other is a six-line conversion that the guard and the simulator each make.
