# CON-3: a reply written in large pieces a few milliseconds apart was timed at 14 ms

**Found by** a model tester.

**How it showed.** Node.js wrote 100 pieces of 64 KiB, 3 ms apart. The client had 69 of 69 late, and Tailbound none.

**Cause.** One tiny gap after a full packet marked the reply as paced by its client, and from then on every gap under 5 ms was forgiven. Such a tiny gap also ended the clock at half a second, which hid a slow stream from any longer target.

**Fix.** A short gap after a packet that was not full is the service's, unless the client shut its window. If an acknowledgement came within 2 ms of its end it is doubt, since the client's clock is no finer. The clock ends at half a second only if the reply is late already or the client has taken most of the time.

Trying this over a round trip of 300 ms showed two more guesses. Full packets that TCP spaced before any acknowledgement were the service's time, so 20 of 21 prompt replies were late. And a pause that ended amid the acknowledgements of a long burst was forgiven. Both are now doubt, and those 20 are unknown.

**Tests.** `backlogs::a_steady_stream_is_the_services_time_or_is_unknown`, seen to fail without the fix, and the last two tests of that file. The tester's case has 70 of 70 late. A first try left doubt out of a request's time, which the property test refused.

**Cost and limits.** Pieces about 1 ms apart are unknown, not late. So is a prompt reply that TCP paces for longer than the target before its first acknowledgement. A pause that ends within a sixteenth of the acknowledgement of a short burst of over 8 kB is still taken for the client's, as in [RFG-3](RFG-3.md).
