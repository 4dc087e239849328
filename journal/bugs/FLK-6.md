# FLK-6: a test paused its agent too late

**Found by** a model, which ran the tests again and again on busy CPUs.

**How it showed.** `deploys::apply_waits_out_a_lone_replica_…` failed three times, with `apply --wait` reporting success.

**Cause.** The test must pause the agent and end the replica within 10 s of its start. In the last failure the logs put the pause 5 s late, about a second before the wait ended.
`Cluster::pause` first reads every process's command line, which can block on a starved process. That this was the delay is inferred, and was not traced.

**Fix.** The test signals the agent by its pid. Its times and what it expects are unchanged.
