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
| Start an old replica again as a control, before a late rollback | It would tell an outage from a bad version. It needs room and a canary stage in reverse. Not built |

## Wrong guesses

- Suspicion first needed a significant excess over the promise. One late answer and five good ones then passed a replica that missed 60%. Any excess now delays, if the old side had none like it.
- The totals were logged every 10 s, with the excuses of that moment. When a dependency recovered, the last 10 s of its outage counted against the version. An excused second is now logged at once.
- A replica of the same program served as the control in a move during a trial, so an overload failed the version.

## What cannot be fixed

- A version that gets no requests cannot be judged: a good and a bad one give the same observations.
- Once the old replicas have gone, an outage of something outside the cluster gives the same counts as a bad version. The default is the rollback, which an equal version survives with a restart. A job with volumes is only marked.
- A replica that failed its only requests, and gets no more, holds up a drain. Nothing tells it from one that cannot serve.
- If the old version had few requests, only a large difference can be shown: 15% against none in 50 is not significant after 184 requests.

## Cost

- One log entry a second for a service whose replicas are being replaced, with a few dozen bytes for each replica. During a trial, one in 10 s while requests come.
- A canary is convicted after five bad seconds in place of three.
- The previous program's secrets cannot be deleted during a trial.
- While the cluster is at version 2, nothing is logged, and only the first minute after a rollout is watched.
- Only promised services' requests are counted.
