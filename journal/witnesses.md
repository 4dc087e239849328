# Relays and hosts witness the servers' history

Bugs: CORE-1, CORE-1b, CORE-4, and a majority of disks rolled back together.

**Problem.** A lone server on an old disk acknowledged writes and passed `doctor`, with its relay and host connected. Once its index had passed the real one, hosts obeyed it: a live replica
was stopped, and an empty volume served. [An earlier entry](bugs/CORE-1.md) rejected relays as witnesses because they may be down. That only shows that the server must wait for them.

**Decision.** Each server process draws a number, and its first entry logs it. The ledger keeps who wrote which indexes (`gate/src/timeline.rs`), as PostgreSQL keeps timelines. A *mark* names one entry.
Top relays and hosts keep their latest, and `gate/src/inquiry.rs` judges what they show.

| Question | Chosen | Rejected, by reasoning and not by trial |
|---|---|---|
| What names a history | A random number for each writing process | Term and index: a fork reaches the same ones. The first entry's time: two starts of one disk with a slow clock log the same. The consensus crate's cluster id: it is not drawn anew when several servers restart |
| What stops a made-up mark | An HMAC under the authority's key, which every old disk has too | A signature: each mark would carry a certificate, and a host gets one with each assignment |
| Where a host shows its mark | With the key without which no server can seal an order for it | In its hello: a restarted server sends assignments without one |
| Whom a cold start awaits | Every relay, or most of the relays and hosts | Every relay: one dead relay would keep the cluster down. Any one: it may have missed the writes. A timeout: silence proves nothing |
| A failover or a rolling restart | A trusted peer's word | Asking again: a cluster whose relays are down could not fail over |
| A lone server's write | Waits up to 250 ms for a relay to have it in memory | Waiting for the relay's sync: a second sync in each write. Refusing writes with no relay: a leaked token could not be revoked |
| Late evidence | Stops the server | Setting that witness aside: the fork would go on acknowledging |

**Kept.** The plan was to delete `consensus/src/lineage.rs`. It stays, since it alone finds a fork that no relay has seen, and it makes the founder rejoin by itself.
`--servers` stays optional, since released install scripts lack it.

**Cannot be fixed.** Take a disk that names no relay, or whose witnesses of the later writes are all absent or rolled back while the others answer. A true cluster with that disk and those callers is the same
bit for bit, and must serve. The first witness to return still stops the server. A relay or host syncs its mark once a second, so a power cut can cost it the last second.

**Cost.** After every server has restarted, the API waits for the relays. A lone server's write takes one more round trip to a relay. Each sealed message has about 45 more bytes, and each host makes one small write for it.
The ledger keeps up to 1,024 stints. None of these was timed.
