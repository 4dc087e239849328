# CL5-3: after a pause of the agent, traced requests are miscounted at a coverage of 1

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

A Node.js service traced each of its 50 requests a second, and its agent was paused for 1.5 to 4.5 s. The first second or two of a pause read 36 to 63, where the client and `source=spans` both had 50. It showed in three runs of three, and on c88506b too.

## Cause

Not traced. These are the seconds that the ring still held. The tester suspects the guard's `note_loss`, which forgets open connections at each block, and `Gaps::follow` while the backlog of spans arrives.

## Fix

Open. None was tried.

## Test

`tests/known-bugs`, expected to fail. CI leaves it out: it takes over a minute and needs OpenTelemetry's Node.js packages.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. Spans no longer fill the seconds that the port missed, and those are not covered. Tests: those of [K8](K8.md) and [CL5-6](CL5-6.md). The script passes.
