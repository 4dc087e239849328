# YL-2: A `tcp` call to a dead host hangs for 15 minutes

**Found by** a model tester, in release 0.6.0.

A Redis client has an open connection through the router. The replica's host dies (its packets are dropped, and its agent is stopped). The client then sends a command.

The call hung for 939 s, though the replica had been replaced after about 20 s. The client's own TCP keepalive cannot help, since its peer is the live router. Any pooled database connection is in this position.

**Cause.** `node/router/src/tcp.rs:61` relies on keepalive, which is off while bytes are unacknowledged. Only HTTP connections get `Outbound`'s check for silence. This was read from the code.

**Open.**
