# TOP-4: a `volume move` that was repeated while the old host still read kept the old checksum

**Found by** a model tester, before 0.4.0 was released.

**How it showed.** The source of a move of 6 GiB was changed during its reading, and the move was repeated, as the manual says. The replica started on a copy without the change, and `--unused` deleted the source.

**Cause.** An order to read named only the folder. The repeat changed nothing that the old host was told, so it finished the reading that it had begun.

**Fix.** The order carries the ledger's version at the last `volume move`. A host drops a reading whose order has gone, and the ledger takes only the answer to the last order.

**Test.** `a_reading_that_began_before_the_last_order_to_move_verifies_nothing`, in the planner's `volume_orders.rs`.

**Cost.** Each repeat starts the reading again. New fields in disk format 4 and wire format 5.
