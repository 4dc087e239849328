# COR-5: two histories that lacked equally much of each other were never joined

**Found by** a model tester, as a lead: in a fault run 80 spans seemed to stay on one server. That run's cause was not confirmed, but a test showed the bug.

**How it showed.** Two servers each had a delta that the other lacked, and no host resent either. After 13 minutes each still had only its own.

**Cause.** Servers compared only how many deltas they had counted.

**Fix.** They also compare a checksum of those deltas' names. With equal counts, the one with the lower checksum copies. It takes over its peer's checksum, so that a join is not copied back and forth.

**Test.** `copies::two_histories_that_lack_equally_many_of_each_others_deltas_are_joined`, which failed without the fix.

**Cost.** Beacons grow by up to 10 bytes, and the history's header at its end. An older header has no checksum, so after an upgrade a server may copy a peer's recent history once.
