# REC5-2: a replica that its host had lost counted as ready while its image was pulled

**Found by** a model tester.

**How it showed.** A host came back re-imaged, with its volumes whole, and pulled for 45 s. `status` said 3 of 3 ready, and a `restart` took the two live replicas down in turn, so one of three was left.

**Cause.** An agent says nothing of a task until it runs, and the ledger kept what the earlier agent had said.

**Fix, in part.** A rollout or drain takes a ready replica for silent until the host's present agent has spoken of it, and so waits.

**Left.** `status` and the metrics still count it as ready during the pull, and a server that restarts meanwhile lists its address. Asking the same question there would withdraw every replica for a moment at each restart of an agent.
The cure is for the agent to report that it is starting the task, which needs a new phase on the wire.

**Test.** `turns::and_for_a_replica_of_which_a_new_agent_has_said_nothing`, seen to fail without the fix. `moves/rec5-2-ready-during-a-pull.py` shows what is left.

**Cost.** [RL5-3](RL5-3.md).
