# RPR-1: a healthy neighbour's lulls let a convicted job run, again and again

**Found by** a model tester, in the retest of [RTH-1](RTH-1.md), whose fix caused it.

**How it showed.** A job was frozen for harming one service. A second service, never late, got 35 requests every 5 s. The first had 19 to 28 bad seconds of 120, against 6 to 8 before that fix.

**Cause.** An empty second after a busy one, soon after a freeze, was taken for a wait on the frozen job. Each reprieve ends in a new freeze, so the next lull was taken for one too.
A burst that fell in a reprieve made it seem to have helped, which doubled it.

**Fix** (`harm/lulls.rs`). Each task's longest lull is kept, of those that began while the jobs ran or ended while they stood, and had no bad window next to them. Silence counts only after twice that.
Five seconds of steady traffic clear it, so a steady service is helped as soon as before. Bad windows count as before.

**Test.** `a_healthy_neighbours_lulls_do_not_free_a_culprit` in `controller/tests/host/locks.rs` tries ten periods from 2 to 20 s. Without the fix it failed, with up to 22 bad windows against 11 beside steady traffic. Now all have 11.
The test after it checks that a bursty service which is stuck still gets its reprieve.

The tester's script gave 5 bad seconds of the last 110 at a period of 5.3 s. A first version, without the rule on bad windows, gave 8 at 5 s. In another run of that version, on CPUs that tests kept busy, the search never convicted the job and all 110 were bad. The tester's logs have such runs from before RTH-1's fix too.

With a real lock folder, the waiter's slowest request took 12.5 s (15.3 s in the first version), against 10.3 s in two runs without this fix. Those are too few runs to tell a difference.

**Cost.** A bursty service that is stuck with no request seen to be late waits longer: 13 s against 3 s in that test, and about 35 s at most. No format changes.

**Not changed.** A neighbour that is late by itself now and then can still recover during a reprieve by chance, which lengthens the next one.
