# BST-2: idle connections took a node's files

**Found by** a model tester, at 273a428, and as PUB-18 and LIM-12.

**How it showed.** Idle API clients took all of a server's files, and it left Raft. With enough files, 16,384 of them kept every new client waiting.

**Cause.** Limits on connections were fixed numbers. 0.4.0 had cured the API's port. Handshakes at the peer, feed and relay ports, the metrics ports, a gateway's callers and a relay's hosts could still take every file.

**Fix.** Handshakes get a 32nd of the files at each port, and while they are full, a caller that has been silent for 1 s makes way. A gateway's callers get a third, and a relay's hosts seven eighths. A metrics port keeps the 32 connections that were used last.

**Test.** `idle_connections_to_every_port_leave_each_node_files_for_its_own_work` and `idle_connections_and_callers_without_the_right_make_way_for_a_write` in `server/limits.rs`, and the transport's `few_files.rs`. The relay's share has no test.

**Cost.** With a low limit on files, a node takes fewer handshakes, hosts or callers.

**Wrong turns.** Waiting for the socket to be readable did not tell a silent caller from another. Peeking does.

**Left.** Callers that begin a handshake and stall hold its place for 10 s each, and so delay other nodes' new connections.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
