# A version is good only on evidence

Bugs with this cause: BRE-12, WOP-4, APP-1, TCL-2, K11, GPR-1, GPR-2, GPR-3, LCL-1, FCL-1, FPR-1.

## The problem

A rollout took the absence of bad news for good news. A version that was deployed in a lull exited with 0, then failed 1,456 of 1,456 requests, and stayed.
Rollouts, drains and moves went by `Lapses`: 204 lines and nine predicates, which guessed at misses from a host's error budget, and lived in one server's memory.
Canaries had a proper test of their own. After a rollout only crashes were watched, for a minute.

## What was built

- Hosts send running totals for each replica (`wire/src/totals.rs`). A digest's exact counts skip most windows of a quiet service, so they could not be summed.
- The log keeps how far each replica's totals were read, and the sums of both sides (`ledger/src/trial.rs`). A lost draft or a new leader reads the same requests again.
- One pure function of two sets of counts judges them (`planner/src/trial/compare.rs`). It is the canaries' likelihood-ratio test, with a proof added.
- Each program has one `Watch`, which every version of that program inherits. It holds the verdict and the old program's figures.

## Options

| Option | Outcome |
|---|---|
| Keep the old replicas until there is proof | A quiet service would never finish a deploy, and would hold twice its room. Not built |
| A new exit code for an unproved version | It breaks every script that deploys a quiet service. The message, `status` and the API say it instead |
| Only a proved version is a rollback's target | A good version from a lull would be passed over. The rollback goes one step, and that version's own trial goes on |
| Let every rollback's target fail in turn | One outage could undo ten versions. Only a version that never served can, and only if an earlier one did |
| 300 requests with few misses are a proof | By the binomial, 15% of versions that miss 2% would pass. A proof must rule out twice the allowance, which takes 300 only with no miss |
| Forget a cold start once it is over | A version that fails in bursts would be proved between two. A good run lifts the suspicion, and the misses stay in the count |
| Start an old replica again as a control, before a late rollback | It would tell an outage from a bad version. It was [built later](a-control-for-trials.md) |

## Wrong guesses

- Suspicion first needed a significant excess over the promise. One late answer and five good ones then passed a replica that missed 60%. Any excess now delays, if the old side had none like it.
- The totals were logged every 10 s, with the excuses of that moment. When a dependency recovered, the last 10 s of its outage counted against the version. An excused second is now logged at once.
- A replica of the same program served as the control in a move during a trial, so an overload failed the version.

## What a tester found

A model tested the first build on real processes, and found twelve faults. Seeded tests in `tests/decisions/trials.rs` now cover those that were fixed. The excuses are in `planner/src/trial/excuse.rs`.

| Find | Cause | Change |
|---|---|---|
| A good version was rolled back by a surge's backlog (46 of 62 late), or for shedding load (256 of 572 failed) | An excuse held only in the second of its cause, and never for failures | The surge's rate is remembered, and fades. Failures are excused well above the old replicas' rate |
| By a stopped dependency | Only running jobs were looked at | An absent one is in trouble |
| By its exits during a dependency's outage, 2 s after that ended | The excuse only postponed the verdict, and the first minute had none | It covers the first minute, and outlasts the longest backoff |
| By an outage while the servers were down | The totals were read afterwards, with the excuses of that moment | Each bad second is logged, and a reading with several is dropped if the job has a dependency |
| By a hanging database | The planner has no figures for a reserved job | A total stall after good service is excused, if such a job is a dependency |
| By a cold start that the old version had too (22 of 22 late) | The allowance was for all replicas together, and `warmup` ran out in the lull | Each replica's first requests may be late |
| A version that failed 8% was proved | An excuse dropped only the readings with a miss | A proof must also hold on the hosts' whole totals |
| One that failed everything stayed | One replica of a dependency had always been down | A replica that the old version did without is no excuse |
| One that failed 30% stayed | An agent's restart had emptied the baseline | A proved predecessor is taken to have kept its promise |
| One that failed 50% stayed | Four requests of an unproved predecessor replaced the baseline | Fewer than 100 do not. The rollback still goes one step only |
| One that was late on 60% stayed, above the promised rate | Lateness is excused there | None |
| After a `scale`, `history` marks that version as failed, and not the program's first | | None |

Dropping every reading under an excuse, clean or not, was the other cure for the false proof. Batch work on the host is an excuse, so most versions would never have been proved.

Each wider excuse lets some bad version stay, as it did in 0.5.0. That was preferred to a rollback in the middle of an outage.

## What cannot be fixed

- A version that gets no requests cannot be judged: a good and a bad one give the same observations.
- Once the old replicas have gone, an outage of something outside the cluster gives the same counts as a bad version. The default is the rollback, which an equal version survives with a restart. A job with volumes is only marked.
- A replica that failed its only requests, and gets no more, holds up a drain. Nothing tells it from one that cannot serve.
- If the old version had few requests, only a large difference can be shown: 15% against none in 50 is not significant after 184 requests.

## Cost

- One log entry a second for a service whose replicas are being replaced, with a few dozen bytes for each replica. During a trial, one in 10 s while requests come, and one for each bad second.
- A canary is convicted after five bad seconds in place of three.
- The previous program's secrets cannot be deleted during a trial.
- While the cluster is at version 2, nothing is logged, and only the first minute after a rollout is watched.
- Only promised services' requests are counted.
