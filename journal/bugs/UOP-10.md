# UOP-10: a drain during a canary ended a replica with volumes

**Found by** a model tester, in release 0.4.0.

**How it showed.** The canary's file lowered `replicas` from 3 to 2. A drain stopped replica 2, `volume remove --unused` deleted its data, and a rollback started it empty.

**Cause.** The job lost its third place at the `apply`. The old replica ran on only as a surplus one, which a drain or a lost host ended, and which nothing replaced ([UOP-11](UOP-11.md)).

**Fix.** A committed job keeps its old number of places until the canary ends. A drain or a lost host no longer ends such a replica for good, and its volumes are needed, so they cannot be removed.

**Test.** `canaries::a_place_that_a_canarys_file_gives_up_is_tended_until_the_canary_ends`, seen to fail without the fix.

**Cost and limits.** The job shows the old count until the promotion. `volume list` still calls those volumes unused.
A best-effort job, or one whose quota forbids the old count at the new size, gets no successor in such a place.

**Later.** Best-effort jobs keep their places too, kept places count against the quota at the old size, and `volume list` no longer calls their volumes unused.
