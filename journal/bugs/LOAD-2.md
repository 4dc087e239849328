# LOAD-2: a restarted server listed dead hosts again

**Found by** a model tester. c88506b has the short form.

**How it showed.** One dead host was listed for 5 s, and two for as long as anyone watched.

**Cause.** A host that it had never heard counted as heard at its start, which hid what the peers said.

**Fix.** For such a host only the peers' word counts. They are asked at once, and also say whether the silence is the host's own.

**Test.** `a_replica_that_has_just_started_takes_its_peers_word_on_dead_hosts`. It fails without the fix.

**Cost and limits.** **Partly fixed.** The finder's script still fails: a dead host is listed for up to half a second after the start, until the peers have answered. A lone server has nobody to ask.
