# CHK-6: a rebooted host's dead replicas were listed again

**Found by** a model-written checker's record of a fault run. The released program has it.

**How it showed.** A host came back from a reboot while nothing of it could commit. Its dead replica was an endpoint again at once, and stayed one until its exit committed.

**Cause.** Any message of the host ended its absence, though the ledger still had what the last agent had said.

**Fix.** A host that returns with a new agent stays absent until the ledger has that agent's first report, which names every task that it found.

**Test.** `silence::a_host_that_returns_with_a_new_agent_is_listed_only_once_the_ledger_knows_its_tasks`.

**Cost.** After an agent's restart of over 2 s, its healthy replicas are listed two commits later than they were.

**Later.** [RHI-1](RHI-1.md) closed two gaps in this.

**State.** Fixed, judged by reading. The test above has gone. `a_host_that_returns_stays_absent_until_the_ledger_knows_what_it_has_to_say` covers the rule.
