# DAT-2, DAT-3, DAT-4: a move said that it compared a copy, and the list called the only data unused

**Found by** a model tester.

**DAT-2.** `volume move` without `--unverified` printed that the copy would be compared, and the replica then served one of its four keys. There were three ways: naming the copy of a move that had been given up,
naming a copy that was found after a restore (as `volume resume` advises), and repeating an order that had waived the check. The source was kept each time.

The ledger compared nothing when `--copy` named a folder on the destination, and the command chose its words by the flag alone.

Now a folder that a move named and no task started on needs `--unverified`. After a restore, a found folder is compared with the original of its number, if the backup knows one.
If it knows neither, the operator's choice stands: a comparison would tell them to copy over what may be the original. The command reports what the ledger decided.

**DAT-3.** While the new host refused a short copy, the source was listed as `spare (unused)`, and then as `removing`. After `host forget` it was not listed at all.
Tailbound deleted nothing, but an operator would have wiped that machine. A source is now marked as one, and stays listed, until its move ends.

**DAT-4.** The new host accepted a copy, and the launch failed. The tester changed the source and repeated the move, as the manual says. The replica started without the change, and `--unused` deleted it with the source.
A host compares only until it has accepted a copy. The repeat is now refused from then on, and names the order that begins a new move. Noting the checksum on the host was rejected: after a restore it could tell an operator to copy over live data.
A repeat in the moment before the host reports its acceptance still passes.

**Tests.** `a_copy_that_its_host_has_accepted...`, `the_copy_of_a_move_that_was_given_up...` and `after_a_restore_a_copy_that_was_found...` in the planner's `volume_orders.rs`, and `a_source_is_listed_as_one...` in `hosts/volume_orders.rs`. Each fails without its fix.

**Cost.** One more read after `volume move`. Going back twice to a folder, with no start in between, needs `--unverified`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
