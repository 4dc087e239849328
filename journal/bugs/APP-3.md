# APP-3: a batch backlog took the room of a best-effort deploy

**Found by** a model tester. c88506b has it too.

**How it showed.** The old replica made way, queued batch tasks took its memory, and the service stayed down.

**Cause.** Nothing held the room for the queued replica.

**Fix.** `MakeWay` records the host. Once the old replica has ended the new one goes there first, and nothing else does until it fits.

**Test.** `turns::the_room_that_an_old_replica_gives_up_does_not_go_to_a_batch_backlog`. It fails without the fix. The finder's script now passes.

**Cost and limits.** One more kind of change in disk format 3. A batch job of higher priority waits for that room too.
