# Moving a thousand hosts to another relay

**Problem.** A host's data is 0.6 to 1.6 s old in normal running, and guaranteed work stops at 3 s.
That leaves little for a relay's death. With 400 hosts the first version showed nothing. With 4,000
it did: age reached 3.3 s, and the hollow hosts and surviving relays together burnt about 10 core-seconds.

A host gave its first choice 150 ms and then dialled the next relay as well. A thousand TLS handshakes
take longer than that, so every host dialled every relay, and the relays logged handshakes abandoned
halfway. The hedge that was meant to save time had tripled the work.

## Options

| Design | Commit | Hosts moving | Relay killed: p99 / worst age, s | Relay paused: p99 / worst |
|---|---|---|---|---|
| Second dial after 150 ms | `baseline` | 1,000 | 2.11 / 3.28 | 2.11 / 3.20 |
| **Second dial after 600 ms** | 82aee2d | 1,000 | 1.63 / 1.79, 1.63 / 1.80 | 1.63 / 2.20, 1.66 / 2.17 |
| | | 2,000 | 1.74 / 1.85 | 1.78 / 1.97 |
| Also an idle spare connection | 83dfc11 | 1,000 | 1.63 / 1.73, 1.66 / 1.74, 1.66 / 1.79 | 1.59 / 1.98, 1.63 / 2.17, 1.66 / 1.95 |
| | | 2,000 | 1.74 / 1.96, 1.74 / 2.57 | 1.85 / 1.98, 1.74 / 2.24 |

`lab scale soak` with 4,000 hollow hosts on one 8-core VM; every host's age at the leader during the
10 s of each fault; one pair of figures a run. One more run of the second row's design, with 2,000
moving, ended early because the restarted relay did not come up.

**The wrong guess** was that the handshakes themselves were the cost, so that only avoiding them would
do. The spare connection avoids them all, and bought nothing that these runs can show: one round of
handshakes fits in the time that a digest would have waited anyway. It doubled each relay's sockets and
added a state to the reconnection loop, so it was removed. On a network with round trips of tens of
milliseconds it might win; that was not measured.

## What stayed from the start

- **Never leave before arriving.** A host keeps a silent relay until another has sent a pulse. Under
  overload, where all relays are slow, it ends up staying put.
- **Silence means "no server".** A relay pulses only when it has a fresh beacon, so one rule covers a
  relay that is dead, paused or cut off from above.
- **A lower relay gives up sooner than its hosts** (300 against 750 ms), so losing a top relay moves a
  handful of connections and not the fleet.
- **Pulses to hosts come four times a second, beacons to relays twenty.** Each gap adds to every age,
  but pulses are most of a relay's writes. Receipts ride along with them.
