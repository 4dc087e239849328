# LIM-1: an agent's crash loses its last 3 s of measurements

**Found by** a model, which read the manual and the journal.

**How it shows.** An agent that crashes loses the counts of up to 3 s of requests, including spans that it had acknowledged. It also loses the record of batch attempts that ended in that time.
It is what [MNT-7](MNT-7.md) left.

**Cause.** Counts and attempts are only in the agent's memory until it sends them to the servers, or writes them to its task folder.

**Fixed** by [the stash](../counts-through-a-crash.md). The tests are `watching::requests_that_end_just_before_their_agent_is_killed_count_once` and `spans::agents_that_are_killed_just_after_their_answers_lose_no_span_and_count_none_twice`.
