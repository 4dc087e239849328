# K18: `why` told a job of throttles from before it reached their host

## Found by

A model, trying the product as a new user.

## How it showed

A batch job that had waited in the queue through a throttle listed it once it had finished. A forecast from commands with other arguments was called one from "its program's runs". The third part, a recovered version shown as failed, is CLI-8.

## Cause

A throttle of all batch work on a host names no job. `why` guessed who was there from the times of tasks, and the start of a finished task is not kept.

## Fix

The ledger notes which best-effort jobs had a task on the host when it records such an event, for the newest 50,000 of them, and the guess is deleted. The forecast says that it goes by commands like this one.

It costs a few bytes for each job and event, in memory and in snapshots. Events from before the upgrade have no such note, so `why` leaves them out; `events --host` has them.

## Test

`a_job_that_waited_through_a_throttle_is_not_told_of_it_when_it_has_run`.
