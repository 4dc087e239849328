# FIG-13: Redis pipelines took the agent to gigabytes

**Found by** a model tester, at c88506b. A model reviewer found the same for unfinished heads and early packets (SPEC-12).

**How it showed.** The agent grew to 307 MiB with nothing in flight, and to 2,182 MiB while Redis was held up.

**Cause.** Each limit was for one connection, and queues never shrank.

**Fix.** A task has one budget for waiting requests, unfinished heads, tables of headers and packets that came early. Past 32 MiB a connection may not grow beyond 32 kB, and past 48 MiB not beyond 512 bytes. One that does gives up what it holds, and its requests are unknown. Queues shrink at each review.

**Tests.** In the requests crate: `unknown::no_clients_make_a_task_hold_more_than_its_budget`. Seen to fail without the fix. The tester's case now gives: 55 to 61 MiB for the pool. With Redis held up behind 2,000 pipelines, 57 to 105 MiB and 0.07 cores, and the neighbour stayed `holding`.

**Cost and limits.** The table of connections is outside the budget, and is bounded by its 131,072 entries.
