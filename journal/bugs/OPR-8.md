# OPR-8: coverage was 1 without a replica that had started just before an outage

**Found by** a model tester.

**How it showed.** The servers stopped just after a second replica became ready, and its agent was away for 8 s of the outage. Once the job was scaled back, those
seconds had half of their requests at a coverage of 1.

**Cause.** The servers had not yet heard of the replica from its host, and the ledger speaks only for coming seconds and for tasks that it still has.

**Fix.** A server notes which seconds of an outage each host still owes, even if it knows of no task there. When a host delivers a second with other tasks than were
presumed, the seconds that it owes after that one are revised to match.

**Test.** `coverage::a_task_that_started_just_before_an_outage_is_missed_while_its_agent_is_away`, for outages of 25 to 400 s.

**Cost.** One more entry for each idle host and outage, kept for a day.

**Not chosen.** Asking the ledger at the start would race with the first deltas, and the ledger may not have been replayed by then.

**Left.** A revision reaches an hour ahead. If none of the replica's seconds from before the hole is ever delivered, nothing shows that it ran.
