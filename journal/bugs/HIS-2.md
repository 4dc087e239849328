# HIS-2: a server with a slow clock confirmed seconds and dropped them

**Found by** a model tester. The released program has it too.

**How it showed.** A server that started 70 s slow kept 540 of 740 requests, and a peer copied the hole.

**Cause.** Every cell over 30 s ahead was taken for the work of a host with a wrong clock.

**Fix.** A delta says whether its host had learned fleet time, and then its cells are counted under the dates that it gives. The first fix asked only whether this server had heard
the agent before, and so still dropped a new agent's seconds.

**Test.** `clocks::a_server_whose_clock_is_slow_counts_what_it_confirms`. It was seen to fail without the fix. Both forms of the tester's
script pass. `a_slow_server_counts_a_new_agents_seconds_if_that_has_learned_fleet_time` is for a new agent.

**Cost.** Deltas that are on their way when fleet time steps back stay under their wrong dates, like those before them. A bundle has one more number.

**Left.** Such cells of a host that had heard no server since it booted are still dropped, since its clock may be the wrong one. Seconds around the slow time keep a
low coverage, though their counts are whole.

A reboot did not show it: the agent starts no task until it hears a server, so it has no requests to lose. An upgrade does. An agent that took over from one of c88506b
while no server was up had no fleet time, and a server that then started 70 s slow kept 0 of its 50 requests. The script in `tests/known-bugs` deletes the agent's record of that time instead, to need no old program.

**Tried, and not kept.** The server counted cells up to an hour ahead, whoever dated them. The script passed 3 of 3 runs, but
`a_slow_server_counts_a_new_agents_seconds_if_that_has_learned_fleet_time` failed: 1,000 requests of a host that had no fleet time were counted in the future. The server cannot tell which
of the two clocks is wrong, so this trades a loss for a wrong answer. Having the agent date such deltas anew once it learns fleet time was not tried.
