# OPR-8: coverage was 1 without a replica that had started just before an outage

**Found by** a model tester.

**How it showed.** The servers stopped just after a second replica became ready, and its agent was away for 8 s of the outage. Once the job was scaled back, those
seconds had half of their requests at a coverage of 1.

**Cause.** The servers had not yet heard of the replica from its host, and the ledger speaks only for coming seconds and for tasks that it still has.

**Fix.** A server notes which seconds of an outage each host still owes, even if it knows of no task there. When a host delivers a second with other tasks than were
presumed, the seconds that it owes after that one are revised to match.

**Test.** `coverage::a_task_that_started_just_before_an_outage_is_missed_while_its_agent_is_away`, for outages of 25 to 400 s.

**Cost.** One more entry for each idle host and outage, kept for a day.

**The remainder.** A revision reached only an hour ahead, and nothing showed a replica none of whose seconds was ever delivered. A second gap now covers what lies beyond the hour.
For a minute after an outage, a server also adds the ledger's tasks to the seconds that their hosts still owe, from each task's start on. That cannot race with deltas, since a delivered second is no longer owed.
The tests are `owing::a_task_that_only_the_ledger_knew_before_an_outage_is_missed_in_it` and the one after it.

**Left.** A replica that starts during an outage, and all of whose seconds of it are lost with its agent, leaves no record that it ran then. Its seconds cannot be told from those of an idle host, which sends none.
Counting every such host as missing would lower every service's coverage for good after each outage.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
