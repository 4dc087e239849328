# ZK-4: a client that hangs up during a timely reply makes a service `broken`

**Found by** a model tester.

**How it showed.** One request in 20 read the status line and closed. Node.js would have ended the body 20 ms later, under a 500 ms target. All of those counted as failed. Release 0.6.0 has it too.

**Cause.** The service closes in answer to the client's close. The port takes that for the client's leaving only if no reply has begun.

**Fix.** A reply that is cut short after its client has closed, within the target, is unknown and not failed. It cannot be good, since a reply that hangs after its head leaves the same packets.

**Test.** The same as for [ZK-1](ZK-1.md).

**Cost.** Such health checks must be excluded, as the manual advises for all of them.
