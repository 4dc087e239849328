# RFG-1: a large HTTP/2 reply to a distant client was timed to its end

**Found by** a model tester, in the first fixes of the parsers.

**How it showed.** 300 kB to a client 40 ms away: 46 of 53 prompt replies were late.

**Cause.** The fix of FIG-12 noted a frame at its end, and excused only the gap before that one packet. The wait for the acknowledgement fell within the frame.

**Fix.** A connection keeps running sums of its waits for the client, and each reply takes what was added since its last bytes.

**Tests.** `clocks::a_long_or_narrow_way_is_not_the_services_time`, seen to fail without the fix. The tester's case has 0 of 55 late.

**Cost and limits.** None.
