# FIG-26: a request that passed two ports of one task counted twice

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

A proxy on `PORT` and its application on a second declared port made 500 requests of 250.

## Cause

Every connection to a declared port was a client's.

## Fix

For a connection from this machine to a named port, within a second of a client's request at `PORT`, the agent asks the kernel for the calling socket, and leaves it out if the task holds it.
The user alone would not do, since a job's replicas share one and may call each other.
The first fix left out calls to any port, and so hid every request of a task whose proxy listens on an undeclared one ([RWT-2](RWT-2.md)).

## Test

`a_request_that_a_task_passes_to_its_own_port_counts_once`, in `crates/tailbound/tests/peers/watching.rs`, seen to fail on the program before the fix.

## Cost

One lookup for each local connection to such a task, and a search of its descriptors if the caller has its user. Searches take at most a twentieth of the time.

## What is left

A connection that has closed before its packets are read, within about 60 ms, has no socket to ask about, and still counts. Guessing from the port's earlier callers could hide real requests.
A BPF program on committed work's cgroup could record who opened each connection, which would be exact. It was not built: it would run for every promised task's packets, and needs root and cgroup v2.
If both hops have SERVER spans, the second counts by its span.
A script in `tests/known-bugs` shows the first.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. A connection whose socket is gone before the kernel can be asked is unknown, and is not counted. Test: `a_request_that_a_task_passes_on_over_a_brief_connection_counts_once` in `crates/tailbound/tests/peers/watching.rs`. A second hop's own span no longer counts either, and is unknown.
