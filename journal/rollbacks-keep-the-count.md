# A rollback leaves the number of replicas alone

Bugs with this cause: WCO-4, YPL-1, WCO-2, FCL-13, FCL-16.

## The problem

A rollback chose between two counts by where each came from. A manual one kept a `scale` and undid a file's count. An automatic one kept a lower count, and a higher one only after a canary.
So a service that was scaled from 2 to 5 during a failing deploy ended with 2. Keeping every count had been tried: a fourth replica that could not start then held up a stop-first rollback for good (YPL-1).

## What was built

Every rollback goes through `Planner::return_to`, with the job's present count. A place that the earlier version never had cannot fail the rollback.
Once its replica keeps exiting, or has had 60 s, the place no longer counts as down, and the failed program's replica in it is stopped.
A seeded test checks random applies, scales, failures and rollbacks against a model of a list of programs and one count.

## Options

| Option | Outcome |
|---|---|
| Take the count out of the version, as Kubernetes does | `scale` would make no version, which breaks `--if-version`, `history` and `wait` for scripts. Not built |
| Add the extra replicas after the rollback | Another job can take their room meanwhile. They are granted with the rollback instead |
| Keep the count in every case | A file that trades six small replicas for two large ones would go back to two small ones, and break the promise. That count returns with its program |

## Cost

Undoing a file's count takes a `scale`. If the count does not fit the earlier version, that version's own count returns, and not the most that would fit.
