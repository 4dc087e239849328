# BOP-21: a paused host carried out a removal that a restore had cancelled

**Found by** a model tester, on 273a428.

**How it showed.** `volume remove` was given while the host was paused, and a restore undid it. The host woke and deleted the folder, which was listed as `kept`.

**Cause.** The old epoch's assignment waited in the connection, and the host obeyed it however old it was.

**Fix.** A host that gets an order to delete reports its folders, with the time on its own clock as a question. The ledger repeats that time in the order, and ignores a report of another epoch.
The host deletes only on the answer to its last question, within 10 seconds of asking. The rule is in `crates/core/lifecycle/src/removals.rs`.
A deadline in the order was rejected, since it would compare two machines' clocks.

**Tests.** `a_removal_that_reaches_its_host_only_after_a_restore_deletes_nothing` in `hosts/volume_orders.rs`, `only_servers_of_its_own_epoch_answer_a_hosts_question_about_a_removal` in the planner's
`volume_orders.rs`, and those in `removals.rs`. The simulator's hosts still delete without asking.

**Cost and limits.** One more log entry and round trip before a deletion, and none begins while the servers are down. New fields in disk format 4 and wire format 5.
A restore cannot stop a deletion that the servers confirmed to the host less than 10 seconds earlier.
