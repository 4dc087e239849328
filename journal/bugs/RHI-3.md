# RHI-3: a follower caught up late after its link was mended

## Found by

A model tester, in the fix of [COR-2](COR-2.md). It was never released.

## How it showed

Large packets to a follower were dropped for 150 s. It caught up as much as 35 s after the repair, against 0.8 s before.

## Cause

Each timeout doubled the leader's patience, as for a slow link. It then sat on one connection, on which TCP retried ever more rarely.

## Fix

Connections between servers' consensus ports fail when the other machine has taken nothing for 3 s (`TCP_USER_TIMEOUT`). That is no timeout of a batch, so the patience stays.

## Test

The tester's script. The project has none, since it needs a firewall rule and minutes.
