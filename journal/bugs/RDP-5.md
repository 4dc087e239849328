# RDP-5: batch work took a growing service's room while its old replica stopped

**Found by** a model tester, in the fix for [APP-3](APP-3.md). It was never released.

**How it showed.** No replica ran for 64 s.

**Cause.** The host was closed to others only once the old replica had ended.

**Fix.** It is closed from the stop on.

**Test.** `turns::batch_work_that_comes_while_an_old_replica_stops_does_not_take_its_successors_room`. It fails without the fix.

**Cost and limits.** That host starts no batch task for the length of the stop.
