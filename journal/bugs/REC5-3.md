# REC5-3: behind a slow link, a brief pause of the servers sets fleet time back

**Found by** a model tester.

**How it showed.** With the relay's link at 60 or 100 kbit/s, and all servers stopped for 0.2 s now and then, events were dated up to 3.8 s early in five of six runs. In three, whole seconds kept a coverage of 0.5, as in [END-5](END-5.md).

**Cause,** by reading. A relay adds the time for which it held a beacon to its wall clock, and not to its monotonic one. When that time falls by over 100 ms, the receiver takes it for a step of the clock,
forgets its best offset and believes the delayed beacon.

**Fix.** The held time travels in a field of its own, and servers step back only after a round trip ([END-5](END-5.md)). Adding the time to both clocks changes the stamp from which the age of a measurement is worked out. Not adding it biases every host by up to 250 ms.
A wider threshold would hide real steps of that size.

**Test.** `times::servers_that_start_or_pause_behind_a_slow_link_keep_the_true_time`.
