# CK-8: a step of fleet time by 2 s or less left a short second at full coverage

**Found by** the promise checker, on seed 112156.

**How it showed.** The servers' clocks came back from 12 s behind while the relays were slow. One second then had 40 of a host's 200 spans, and none of a host's
requests at the port, though those hosts vouched for it. The missing requests were under other dates.

**Cause.** A host inferred a step from the numbers of the seconds that it closed, and allowed 2 s for jitter. The counts fit a host that followed late beacons to 1 s behind, and
then stepped by 1 s. It lived for a fifth of that second, and vouched for all of it. Any small step of the servers' clocks does the same.

**Wrong guess.** That an old beacon had set the host back by 12 s again. It would then have vouched for nothing.

**Fix.** The host compares fleet time's mapping with the one that it last used. It takes any change of over 50 ms for a step.

**Test.** `reporter::tests::however_small_a_step_is_only_seconds_that_were_lived_whole_are_covered` in `crates/core/coverage`.

**Cost.** A small step now lowers coverage for a few seconds, as a large one does.
