# K9: waits before the kernel takes a packet are not seen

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
