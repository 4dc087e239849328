# RFG-2: a large reply over a narrow or very long way was late

**Found by** a model tester; c88506b has it too.

**How it showed.** Static files over 10 to 20 Mbit/s, or 300 ms away, made nginx `broken`.

**Cause.** Only a single pause of 5 ms that ended with an acknowledgement, after 32 kB, was the client's.

**Fix.** A full packet shows that TCP has more to send. The gap after one is the client's if an acknowledgement ends it, or if the burst has gone on for 10 ms amid acknowledgements.

**Tests.** `clocks::a_long_or_narrow_way_is_not_the_services_time` and `clocks::a_reply_is_not_overdue_while_its_first_packets_are_on_their_way`, seen to fail without the fix. The tester's three cases have none late.

**Cost and limits.** A large reply's own time on an idle link counts only for its first 10 ms. A full packet is known by the handshake's size, or by Ethernet's on a connection that is older than the agent.

**A slow writer** is now unknown: `clocks::a_reply_that_its_service_writes_slowly_is_not_put_down_to_the_way`. The rest is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
