# RDI-2: a lost host's dead replica is listed for a moment as the host returns

## Found by

A model tester. It is what remains of [RHI-1](RHI-1.md).

## How it showed

For 7 to 85 ms, if it is the job's only replica, or if the only server restarted meanwhile.

## Cause

By reading: a job's last replica is always spared, and a new server has no absence of a lost host to prolong.

It also showed with three replicas, because a set of withdrawn tasks was joined to a later ledger.

## Fix

The entry that registers the new agent takes the replica's readiness back, and each answer is worked out from one ledger. See [readiness](../readiness.md).

## Test

`returns::a_lost_host_that_has_rebooted_has_its_dead_replica_neither_ready_nor_listed`, and `silence::a_lost_host_that_reboots_has_its_dead_replica_listed_at_no_step_of_its_return` in the planner.
