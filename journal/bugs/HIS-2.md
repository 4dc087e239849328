# HIS-2: a server with a slow clock confirmed seconds and dropped them

**Found by** a model tester. The released program has it too.

**How it showed.** A server that started 70 s slow kept 540 of 740 requests, and a peer copied the hole.

**Cause.** Every cell over 30 s ahead was taken for the work of a host with a wrong clock.

**Fix.** An agent that has closed a second at this server follows fleet time, so its cells are counted under the dates that it gives.

**Test.** `clocks::a_server_whose_clock_is_slow_counts_what_it_confirms`. It was seen to fail without the fix. Both forms of the tester's
script pass.

**Cost.** Deltas that are on their way when fleet time steps back stay under their wrong dates, like those before them.

**Left.** Such cells of an agent that this server has not heard before are still dropped. Seconds around the slow time keep a
low coverage, though their counts are whole.
