# MEX-3: without root, batch tasks stay frozen if their records are lost

**Found by** a model tester.

**How it showed.** An agent was stopped, so the keeper froze batch tasks. It came back with another `TMPDIR`, either as an upgrade from 0.5.0 or with the old folder gone. The tasks stayed stopped, and were listed as running.

**Cause.** SIGCONT goes only to sessions that have records. See LOP-7.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
