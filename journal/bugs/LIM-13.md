# LIM-13: a live majority can wait for a server that is down

**Found by** a model that read the manual of 0.3.0.

**How it showed.** After a power loss with one of three servers still off, or a restart of one while another is down, nothing is served.

**State: a stated limit,** judged by reading. It is the cost of the [restart gate](../restart-gate.md), and [consensus](../../docs/concepts.md#servers) lists the cases.

**Expected failure.** `tests/known-bugs/moves/lim-13-majority-waits-for-a-dead-server.py` shows what is open.
