# K15: a service that kept relapsing read `holding` in between

## Found by

A model, in a benchmark. A model tester wrote its script.

## How it showed

Late for 4 s in every 20, it was `holding` for 11 s after each of its first two breaches.

## Cause

The state remembered only the last 8 windows, or three bouts in one minute.

## Fix

Four bad windows in a row keep a replica `at_risk` for 20 s. If they come again within 5 minutes, the next calm must last half as long again as the one between them.
Only the state is affected, and not sizing or placement.

## Test

`between_breaches_that_keep_coming_it_is_at_risk_until_the_calm_has_outlasted_them` in `crates/core/planner/tests/decisions/states.rs`, seen to fail with the fix taken out.
A test of capacity that expected `holding` 15 s after a breach now expects `at_risk` then, and `holding` at 20 s.

## Cost

A service reads `holding` later after a breach.

## Later

A server that restarted forgot the breaches. The start and end of each run of bad windows are now in the log: `a_server_that_has_just_started_knows_of_earlier_breaches`.

After a first breach a service reads `holding` from 20 s on. No rule can avoid that: until the second breach, a service that will relapse and one that will not have the same measurements, for any length of calm.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
