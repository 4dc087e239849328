# HIS-8: a new server was `up` without the history

**Found by** a model tester, in the fix of [OPS-22](OPS-22.md).

**How it showed.** A cluster of one moved to a machine that could not reach the old server's feed port. The new server was `up`, the old one was removed, and the history was gone.

**Cause.** A server that no peer answered took its own word that it lacked nothing.

**Fix.** A history that began empty says so on its disk, until it has held what a peer does or its server has led alone. Until then silence leaves it behind, and it removes no member.

**Test.** `sockets::only_a_server_that_has_had_the_history_does_without_its_peers_word`.

**Cost.** A new server that reaches no peer's feed port is never `up`.

**The remainder.** Two new servers that reached only each other took each other's word. They now do so only if every member has answered:
`sockets::servers_that_began_empty_take_each_others_word_only_if_no_other_is_silent`. So that a dead member cannot block them for ever, one that is down may be removed while they copy.
