# CL5-4: when the only relay stops, long-dead hosts are listed again

## Found by

A model tester.

## How it showed

Two of the four hosts of a job with volumes died together, and were marked lost and withdrawn. About 2 s after the relay stopped, every server listed their replicas again, for the 15 s that it was down. It did not show with one dead host, or without volumes. It is what remains of [RDI-1](RDI-1.md).

## Cause

By reading: over a quarter of the hosts fell silent, so the two are `Absence::Unclear`. The planner's `withdrawal.rs` keeps every unclear replica when none is heard, lost ones included.

## Fix

A lost host's replica that was withdrawn stays so, unless the list would be empty. See [readiness](../readiness.md).

## Test

`silence::lost_hosts_that_a_job_has_done_without_are_listed_again_only_if_nothing_else_is`. The tester's script passed before it was removed.

## Still open

The [known issues](../../docs/known-issues.md) list what is left. A server that restarts while every relay is down may list hosts that died together, until a relay is back.
