# RDI-2: a lost host's dead replica is listed for a moment as the host returns

## Found by

A model tester. It is what remains of [RHI-1](RHI-1.md).

## How it showed

For 7 to 85 ms, if it is the job's only replica, or if the only server restarted meanwhile.

## Cause

By reading: a job's last replica is always spared, and a new server has no absence of a lost host to prolong.

## Fix

Not tried.

## Test

`tests/known-bugs`, expected to fail. It also showed with three replicas and no restart of the server, in two runs of two. The cause above does not explain that.
