# K9: waits before the kernel takes a packet are not seen

## Found by

A model, in a benchmark. A model tester found a trigger.

## How it showed

A real-time thread held the CPU that receives packets for 75 ms of every 100. The client had 2,593 of 5,000 requests late, and Tailbound had 7.

## Cause

A packet is stamped when the receiving thread takes it, which was after the wait.

## Fix

None. These were weighed, and none was built:

- The client's TCP timestamps show the wait, but not whether it was on this host. Every service behind a network with jitter would be late or in doubt.
- The agent's own threads do not stall in the tester's case, since they may run on other CPUs.
- The receiving threads' time on the run queue is given only as a total. It would put every promise of a busy machine in doubt, and a container does not see those threads.

Raising a doubt only when the first and the last agree looks the most promising.

## Test

`tests/known-bugs` keeps its script.
