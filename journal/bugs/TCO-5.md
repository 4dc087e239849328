# TCO-5: one server's wrong clock is believed after its restart

**Found by** a model tester, at c6735949.

**How it showed.** One server of three had a clock that was an hour off.

- Ahead, it led while the relay was away. One core that was held for 20 s was charged as 3,619 s, for good.
- Ahead, after all servers restarted with the relay up, it ran a job at once that was due in 30 minutes. This race showed in 6 of 8 clusters.
- Behind, it let an expired admin token download a backup for as long as it heard no relay. With the relay up, that lasted 0.05 to 0.7 s.

**Cause.** `Replica::wall` stamps entries with `hub.now()`, which is the server's own clock until beacons arrive. `note_leaderless` adds any forward gap of up to a day to the usage, and never takes it back.
`start_due_run` waits for any host's digest, and not for `FleetClock::agreed`. That a digest comes before the beacons is inferred.

**Fix.** A server with no relay asks its peers for their clocks. Before it leads, or accepts a token that can expire, a server waits up to 2 s to have heard most clocks.
Until most of them agree, it takes the earliest that is not behind the log's last entry.

**Test.** The two in `server/clocks.rs`. A schedule reads the stamp that the second one checks.

**Cost.** One connection a second to each peer while no relay is attached. A server that hears neither a relay nor a peer of this release takes those 2 s for each enrolment and each expiring token.

**What failed.** The log's last time alone was not enough. An idle log moves once a second, so a token that had just expired still worked.

**A lone server** now checks its clock against its relays'. See [When the servers' clocks step](../repeated-seconds.md), which says what is left.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
