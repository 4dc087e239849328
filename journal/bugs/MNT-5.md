# MNT-5: a server that was away during an agent's restart kept a low coverage

**Found by** a model tester.

**How it showed.** One server was paused while a host was drained and its agent was down for 15 s. It then gave the same counts as its peers, at a coverage of 0.88 for good.

**Causes.** The seconds in which the agent was down no longer showed as missing after the fixes of [LOAD-7](LOAD-7.md) and [OPR-8](OPR-8.md), which left 0.99.
The rest was one second. A server that hears a new agent doubts the old one's last second, whose late spans may be lost. This one heard the new agent before the old one's resent seconds, and so doubted the last second before its own pause.

**Fix.** An agent's deltas say which seconds it still resends for its earlier starts. A server does not doubt a second whose successor is among those. The true last second is resent without a vouch, as before.

**Not chosen.** Taking the doubt back with an extra vouch would have made that server's cell look fuller than its peers'.

**Test.** `coverage::a_server_that_hears_a_new_agent_first_does_not_doubt_the_second_in_which_it_left`, which failed without the fix.

**Cost.** A delta grows by one byte at its end, and by about 20 for each start that is being resent.
