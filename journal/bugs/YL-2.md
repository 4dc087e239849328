# YL-2: A `tcp` call to a dead host hangs for 15 minutes

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A Redis client has an open connection through the router. The replica's host dies (its packets are dropped, and its agent is stopped). The client then sends a command.

**Expected.** A reset after about 30 s. The control, whose command was acknowledged first, gets one after 30 s.

**What happened.** The call hung for 939 s (`--long`), though the replica had been replaced after about 20 s. The client's own TCP keepalive cannot help, since its peer is the live router. Any pooled database connection is in this position.

**Runs.** 3 of 3, and the control passed.

**Cause,** from reading the code. `node/router/src/tcp.rs:61` relies on keepalive, which is off while bytes are unacknowledged. Only HTTP connections get `Outbound`'s check for silence.

**Open.** [Its test](../../tests/known-bugs/moves/yl-2-tcp-call-to-a-dead-host-hangs.py) is expected to fail.
