# LST-25: a deploy waits too briefly after an outage

**Found by** the promise checker, on seeds 264871 and 20270110.

**How it shows.** Replicas were stopped 4.8 to 4.9 s after writes had failed for 6.4, 6.8 and 8.1 s. Later runs had 4.6 s after 6.4 s, and 5.0 s after 6.7 and 6.1 s.

**Cause.** The ledger takes an outage to be the gap between two entries' stamps (`note_outage`). A leader that has lost its majority goes on stamping entries, and they
commit if it wins the next term. In the case of 4.6 s, an entry was stamped 0.7 s after the last acknowledged write, and the wait implies another 1.0 s after that.
The batch lane confirms no quorum before its heartbeat or its overflow entries. We did not see which of them it was.

**Fix.** From cluster version 3, each entry says how much older the last entry is that its leader had seen commit (`Entry::blind`). An outage counts from that entry.

| Option | Outcome |
|---|---|
| Confirm the quorum before each entry | It slows the batch lane at its busiest. Not built |
| Propose nothing unless a quorum has just answered | Behind a slow disk no answer is ever that fresh, so nothing would commit. Not built |
| Add the gap before the last entry, with no new field | It covers one entry that was drafted in the outage, and the record had two. Not built |

**Test.** `turns::an_outage_counts_from_the_last_commit_though_its_leader_drafted_entries_in_it`.

**Cost.** A few bytes in each entry. An idle cluster waits up to a second longer than the outage lasted.
