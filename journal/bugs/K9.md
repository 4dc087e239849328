# K9: waits before the kernel takes a packet are not seen

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model, in a benchmark. A model tester found a trigger.

## How it showed

A real-time thread held the CPU that receives packets for 75 ms of every 100. The client had 2,593 of 5,000 requests late, and Tailbound had 7.

## Cause

A packet is stamped when the receiving thread takes it, which was after the wait.

## Fix

None of these would do alone:

- The client's TCP timestamps show the wait, but not whether it was on this host. Every service behind a network with jitter would be late or in doubt.
- The agent's own threads do not stall in the tester's case, since they may run on other CPUs.
- The receiving threads' time on the run queue is given only as a total. It would put every promise of a busy machine in doubt, and a container does not see those threads.

So the first and the last must agree. Each connection follows its client's clock, once that has been seen to count milliseconds (`port/delay.rs`). A request that was on time is unknown if the lesser of its own
delay and the longest recent wait of a receiving thread would make it late (`join/stall.rs`). It is not called late, since the two waits may be different ones.

## Test

`join::a_request_is_not_good_if_its_client_and_its_host_both_show_a_wait_that_would_make_it_late`, seen to fail without the fix, and
`connections::a_clients_clock_shows_that_its_request_was_held_up_once_it_has_kept_time`. In the tester's case the client had 2,605 of 5,000 late. Now 1,941 are unknown, and the promise is `unmeasured`.

## Cost

One read of `/proc` for each CPU in each tick, a list of the kernel's threads every 5 s, and a lookup for each new connection.

## What is left

A quarter of those late requests still count as good, probably as their connections were used only during waits and so have no prompt packet to compare with. All do if the client sends no timestamps, which the script in
`tests/known-bugs` now shows. The threads' waits alone cannot stand in, since those threads also wait for work other than packets.

## Since [one source](../one-source-for-requests.md) counts requests

The wait cannot be timed: a packet has no stamp before the kernel takes it, and a client need not send timestamps. So the receiving threads' wait in each tick is added to the greatest duration of every request from another machine in that tick. In the script, 4,988 of 5,000 are unknown where the client had 2,573 late. Test: `meter::a_request_from_another_machine_is_not_good_if_the_hosts_wait_to_receive_could_make_it_late` in `crates/core/requests/tests/records/`. A container that hides the kernel's threads still sees no wait.

**The rest** is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
