# REC5-2: a replica that its host had lost counted as ready while its image was pulled

**Found by** a model tester.

**How it showed.** A host came back re-imaged, with its volumes whole, and pulled for 45 s. `status` said 3 of 3 ready, and a `restart` took the two live replicas down in turn, so one of three was left.

**Cause.** An agent says nothing of a task until it runs, and the ledger kept what the earlier agent had said.

**Fix.** An agent's hello names the replicas that are alive, and the others become `Starting`. See [readiness](../readiness.md). An earlier half-measure caused [RL5-3](RL5-3.md).

**Test.** `readiness::a_hello_takes_back_the_readiness_of_just_those_replicas_that_it_does_not_name`. The tester's script passed before it was removed.
