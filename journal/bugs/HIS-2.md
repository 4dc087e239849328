# HIS-2: a server with a slow clock confirmed seconds and dropped them

**Found by** a model tester. The released program has it too.

**How it showed.** A server that started 70 s slow kept 540 of 740 requests, and a peer copied the hole.

**Cause.** Every cell over 30 s ahead was taken for the work of a host with a wrong clock.

**Fix.** A delta says whether its host had learned fleet time, and then its cells are counted under the dates that it gives. The first fix asked only whether this server had heard
the agent before, and so still dropped a new agent's seconds.

**Test.** `clocks::a_server_whose_clock_is_slow_counts_what_it_confirms`. It was seen to fail without the fix. Both forms of the tester's
script pass. `a_slow_server_counts_a_new_agents_seconds_if_that_has_learned_fleet_time` is for a new agent.

**Cost.** Deltas that are on their way when fleet time steps back stay under their wrong dates, like those before them. A bundle has one more number.

**The remainder.** Such cells of a host that had heard no server since it booted were still dropped, since its clock might be the wrong one.

A reboot did not show it: the agent starts no task until it hears a server, so it has no requests to lose. An upgrade does. An agent that took over from one of c88506b
while no server was up had no fleet time, and a server that then started 70 s slow kept 0 of its 50 requests.

**Tried, and not kept.** The server counted cells up to an hour ahead, whoever dated them. The script passed 3 of 3 runs, but
`a_slow_server_counts_a_new_agents_seconds_if_that_has_learned_fleet_time` failed: 1,000 requests of a host that had no fleet time were counted in the future. The server cannot tell which
of the two clocks is wrong, so this trades a loss for a wrong answer.

**Fix.** A host sends no delta until it knows fleet time, and then moves those that its own clock had dated. It does the same for those that an earlier agent left, by its own clock's present error.
A server refuses a bundle with seconds that it would not count, and gives no receipt. The tests are `times::what_a_host_measured_before_it_knew_fleet_time_is_counted_in_its_true_second` and
`times::a_server_gives_no_receipt_for_requests_that_it_does_not_count`.

**Left.** If such an earlier agent's wall clock was set before the next one heard a server, its seconds keep that error. They are never dated in the future, and none is lost.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
