# LOAD-2: a restarted server listed dead hosts again

**Found by** a model tester. c88506b has the short form.

**How it showed.** One dead host was listed for 5 s, and two for as long as anyone watched.

**Cause.** A host that it had never heard counted as heard at its start, which hid what the peers said.

**Fix.** For such a host only the peers' word counts. They are asked before the first answer with endpoints, and also say whether the silence is the host's own.

**Test.** `a_replica_that_has_just_started_takes_its_peers_word_on_dead_hosts`. It fails without the fix. `silence::a_restarted_servers_first_answer_lists_no_dead_host` has real servers, and the finder's script now passes.

**Cost and limits.** A server's first answer with endpoints waits up to 0.4 s for its peers. A lone server has nobody to ask.

**Wrong guesses.** Asking the peers on a timer left the host listed for half a second, as the script showed.

**State: the remainder is open,** judged by reading. No later record closes what is left. It is in the [known issues](../../docs/known-issues.md).

**Expected failure.** `tests/known-bugs/moves/load-2-lone-server-lists-a-dead-host.py` shows what is open.
