# CLI-18: a dead host behind a dead relay stayed listed

**Found by** a model tester.

**How it showed.** Its endpoint was still listed after 45 s.

**Cause.** With no neighbour to move to another relay, nothing showed that the silence was its own.

**Fix.** Hosts say whether they have another relay. One that has, was alone behind its relay, and is heard by no peer while another relay
works, is blamed.

**Test.** `a_host_alone_behind_a_dead_relay_is_blamed_if_it_had_another`.
With the rule taken out, it failed: the host was not blamed.

**Cost.** A lone host that loses all its own relays at once, while some other works, is blamed too. A host with one relay still cannot be
told from it.

**Expected failure.** `tests/known-bugs/moves/cli-18-dead-host-behind-its-only-relay.py` shows what is open.
