# BST-2: idle connections took a node's files

**Found by** a model tester, at 273a428, and as PUB-18 and LIM-12.

**How it showed.** Idle API clients took all of a server's files, and it left Raft. With enough files, 16,384 of them kept every new client waiting.

**Cause.** Limits on connections were fixed numbers. 0.4.0 had cured the API's port. Handshakes at the peer, feed and relay ports, the metrics ports, a gateway's callers and a relay's hosts could still take every file.

**Fix.** Handshakes get a 32nd of the files at each port, and while they are full, a caller that has been silent for 1 s makes way. A gateway's callers get a third, and a relay's hosts seven eighths. A metrics port keeps the 32 connections that were used last.

**Test.** `idle_connections_to_every_port_leave_each_node_files_for_its_own_work` and `idle_connections_and_callers_without_the_right_make_way_for_a_write` in `server/limits.rs`, and the transport's `few_files.rs`. The relay's share has no test.

**Cost.** With a low limit on files, a node takes fewer handshakes, hosts or callers.

**Wrong turns.** Waiting for the socket to be readable did not tell a silent caller from another. Peeking does.

## Later: handshakes that begin and stall

Those held their places for 10 s each, since only a caller that had sent nothing made way.

One rule in `transport/src/handshakes.rs` replaces that one. When a listener is full, the oldest handshake of the address with the most makes way, if it is waiting for its caller.
Its wait and the newcomer's must add up to 1 s, and it always gets 100 ms and two round trips. Both waits count from the kernel's last send, so time in the backlog counts and a trickle of bytes does not help.
Under a relay's budget, addresses that have no handshake go first. All loopback addresses count as one.

A cap for each address was rejected: a task has its agent's address, and many hosts may share one. Dropping the oldest at once was too, since a crowd of honest callers would then push each other out.

**Tests.** The three in `listener.rs`. On real nodes, with 1,875 stalled callers at a relay of 625 places, a starting host took 31 s to be heard under 0.6.0, and at most 3 s with this rule. Each was run once.

**Left.** A full listener still keeps a newcomer for up to 1 s. Callers that send a whole first message hold a place for 100 ms each, so thousands of them delay a node with a very low limit on files for longer.
A flood of new connections from a node's own address competes with that node for a relay's budget, since nothing tells them apart before the handshake.
