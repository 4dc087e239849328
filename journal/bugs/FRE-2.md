# FRE-2: entries were dated 12 s early again after a failover

**Found by** a model tester, with the promise checker on seed 254534. It was traced from the record, the logs and the code, and was not repeated on a cluster.

**How it shows.** All servers' clocks were 12 s back, and were put right while all relays were slow. The leader followed within a second, and then died. For 1.3 s, its successor dated entries 12 s early again.
So `budgets` said that 20 tasks had lived past their release. No host was booked twice.

**Cause,** by our reading. A server learns its peers' clocks through the relays, and asks them directly only while no relay is attached (`follow_clocks`). The successor still had their old clocks, which outvoted its own. It was right a second after the relays healed.

**Fix.** A server asks its peers whenever their beacons are late. See [When the servers' clocks step](../repeated-seconds.md).

**Test.** `times::a_server_behind_slow_relays_asks_its_peers_and_no_late_beacon_undoes_their_answer`. The checker's seed was not run again.
