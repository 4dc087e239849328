# RFG-3: a service's pauses of 50 ms in a streamed reply were not counted

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester; c88506b has it too.

**How it showed.** 777 of 777 replies took 600 ms, and none was late.

**Cause.** The client's delayed acknowledgement fell in the last quarter of a pause, which made it the client's. After one such pause, all under 250 ms were forgiven.

**Fix.** Each gap is judged by itself. After a packet that was not full, it is the client's only if the burst was large enough to meet a limit of TCP's, and an acknowledgement ended it within a sixteenth of its length or 2 ms.

**Tests.** `clocks::pauses_that_end_near_a_delayed_acknowledgement_are_the_services`, seen to fail without the fix. The tester's case has 788 late of 788 counted, and HTTP/2 and TLS agree with their clients too.

**Cost and limits.** Pieces of over 8 kB that come 40 to 43 ms apart, or exactly a round trip apart, still look like a wait for the client.
In `tests/known-bugs`, 7 and 11 of 50 late replies counted as good, with pieces 40 to 45 ms apart and a client that delays every acknowledgement.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. Only a shut window, or a full packet that awaits its acknowledgement, excuses a gap. Any other that may be TCP's lies between the bounds. Test: `clocks::large_pieces_that_follow_delayed_acknowledgements_are_not_good` in `crates/core/requests/tests/records/`. The script passes.
