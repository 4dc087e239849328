# HIS-8: a new server was `up` without the history

**Found by** a model tester, in the fix of [OPS-22](OPS-22.md).

**How it showed.** A cluster of one moved to a machine that could not reach the old server's feed port. The new server was `up`, the old one was removed, and the history was gone.

**Cause.** A server that no peer answered took its own word that it lacked nothing.

**Fix.** A history that began empty says so on its disk, until it has held what a peer does or its server has led alone. Until then silence leaves it behind, and it removes no member.

**Test.** `sockets::only_a_server_that_has_had_the_history_does_without_its_peers_word`.

**Cost.** A new server that reaches no peer's feed port is never `up`.

**Left.** Two new servers that reach only each other take each other's word.
