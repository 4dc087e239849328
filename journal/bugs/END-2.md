# END-2: a server that was catching up showed a second's count, and then 0

**Found by** a model tester.

**How it showed.** A server was paused for 5 s. As it resumed, one of the newest seconds read 50, and 0.1 s later 0, at a coverage of 0.

**Cause.** Peers are asked only while a settled second is short. Their answers filled the unsettled seconds too, until resends had made the settled ones whole.

**Fix.** A server whose peer had more of a short window goes on asking for 6 s. By then the other seconds have settled, and are short if they lack anything.

**Test.** `a_server_that_misses_a_host_answers_with_its_peers_count` now also reads an unsettled second, and fails without the fix. The tester's script passes.

**Cost.** In those 6 s every `/latency` query of that server asks its peers, which adds up to 0.5 s if one does not answer.
