# K3: a count that a server had shown fell

**Found by** fault runs. Its first cause was that of [K4](K4.md). A model-written checker's record then showed it again: around a host's full disk, three seconds that had been
shown with 20 requests ended with 8 to 12. That record is gone, so the cause of that very run is inferred.

**How it showed.** On real processes: only one server hears a host whose disk is full. It shows the host's seconds, and then the agent and that server are killed. Four seconds
of 20 requests ended as 0 on every server. A host with a full disk also lost seconds if its agent restarted in a partition.

**Causes and fixes.** The first two were reproduced. The others were found by reading, and then shown in tests.

| Cause | Fix | Test |
|---|---|---|
| A server showed what was only in its memory, and trusted the host to send it again | It writes before it answers | `a_window_is_on_the_disk_by_the_time_that_it_is_shown` |
| An agent could not write its unsent seconds on a full disk | It keeps two spare files of 1 MiB | `two_starts_in_a_row_keep_their_seconds_when_no_new_file_finds_room` |
| An agent that stopped dropped what servers had counted and not yet written | It keeps that too | `an_agent_that_stops_keeps_what_servers_have_counted_and_not_yet_written` |
| A bundle that came during a copy was missing until the next poll, and for good if the peer had only part of it | It is added at once, queries wait for a long replay, and such a copy is refused | `copies::what_comes_during_a_copy_stays_counted_even_if_the_peer_has_part_of_the_bundle` |
| A join took the heavier of two cells, and a vouch weighs as much as 1,000 requests | Requests are compared first, also for old slices on the disk | `copies::a_join_keeps_the_cell_with_more_requests_although_the_other_is_vouched_for` |
| A join skipped seconds that weighed the same on both sides | It compares their cells | `copies::a_join_keeps_both_sides_of_a_second_in_which_they_weigh_the_same` |

The fault runs' `history` check no longer excuses a fall before an agent's crash.

**Cost.** A query that covers the newest seconds waits for a checkpoint, which took 24 ms for 900 services when it was [last timed](../history-on-disk.md). Such writes share the log's disk.
Readers share them, and each is followed by a rest three times as long, up to 0.2 s. Each host sets 2 MiB aside.

**Not chosen.** Having every host write every delta would put a write each second beside services that sync, and a power cut would still take it.

**Left.**
- If over 64 MiB of bundles come during one copy, the rest are missing until their hosts resend them.
- Spans that an agent accepted in its last 3 s are still lost if it crashes. No server has shown those.

## A full or stalled disk

A server whose disk was full, or took over 1 s, still answered. 154 shown requests fell to 0 when it and the agent were killed.

**Tried, and failed.** The agent kept every delta that some server had not written, without waiting 15 s. The script still failed in 2 of 3 runs (169 fell to 129, and 170 to 129).
A server shows a delta at once, and the agent writes none until it is 1.2 s old, so this only narrows the loss.

**Fix.** The server withholds what it cannot write: `/latency`, `report` and `/incidents` answer 503, and it gives a peer no such windows. Leaving the unwritten seconds out would have made
counts fall, where part of a second had been shown. A client may ask for provisional figures. This also closes [COR-4](COR-4.md).

**Test.** `shown_history::a_server_whose_disk_is_full_shows_nothing_that_a_power_cut_takes_back`, on an ext4 that is shut down unflushed.

**Cost.** A cluster whose every server is short of disk answers only for older periods, or provisionally.
