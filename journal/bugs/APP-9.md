# APP-9: an old replica made way for one that could not have its port

**Found by** a model tester. c88506b has it too.

**How it showed.** A best-effort version asked for a fixed port that another job held, and no replica ran for 60 s.

**Cause.** Only labels and memory were checked.

**Fix.** Ports are too.

**Test.** `turns::no_replica_makes_way_for_one_whose_port_is_taken`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.
