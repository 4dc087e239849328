# CK-17: one cut counted as two, and the host was marked sick

**Found by** the promise checker, on seed 78420.

**How it showed.** A host was cut off once, for 7 s. The servers heard it again only 13.7 s after the cut began, and then said that it "was cut off 2 times in 45 s". It refused new jobs.

**Cause.** By our reading, the host had kept its connection, and its digests arrived in one burst when the kernel next retransmitted. A relay passes on only the newest of a host's waiting digests.
The planner took every gap of 4 s between two digests for an outage, so a burst that arrived in two steps made two.

**Wrong guess.** All servers' clocks were stepped at the time, and the record was first filed under that. Neither the dials nor the gaps use a wall clock.

**Fix.** An outage lasts until a digest arrives that is about as new as other hosts'. A gap before then belongs to the same outage.
Joining only gaps that touch would have been simpler, but a burst in three steps would still count twice.

**Test.** `one_cut_counts_once_however_few_of_the_queued_digests_arrive` in `crates/core/planner`.

**Still open** is the wait for that retransmission, CK-18. [The runs](../promise-checker-runs.md#a-host-that-hears-and-is-not-heard) have it.
