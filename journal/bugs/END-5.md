# END-5: a server that starts over a slow link dates entries early

## Found by

A model tester.

## How it showed

At 60 or 120 kbit/s to the relay, events were dated up to 2.2 s before their requests, with every clock right. In some such runs a whole second also kept a coverage of 0.5 ([REC5-3](REC5-3.md)).

## Cause

By reading: a server takes its peers' delayed beacons at their word, and they outvote its own clock.

## Fix

A beacon shows only that a clock is at least so far on. A server now steps back only once its peers have echoed one of its own beacons, which bounds the delay. It asks for that only while in doubt.

Judging by its own clock was rejected: a server whose clock leaps ahead would follow it until the echoes came. So it holds its last time, as a host does. Asking peers at their feed ports would
have needed a second path in the simulator, and ports that a firewall may close.

## Test

`times::servers_that_start_or_pause_behind_a_slow_link_keep_the_true_time`, with a delay of 2 s. The other tests there check that a wrong clock is still outvoted.

## Cost

A server that starts with a fast clock keeps it for one more round trip through a relay, about 0.2 s. One that is fast by less than its links' delay keeps that error.
