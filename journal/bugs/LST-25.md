# LST-25: a deploy waits too briefly after an outage

**Found by** the promise checker, on seeds 264871 and 20270110.

**How it shows.** Replicas were stopped 4.8 to 4.9 s after writes had failed for 6.4, 6.8 and 8.1 s. Later runs had 4.6 s after 6.4 s, and 5.0 s after 6.7 and 6.1 s.

**Cause.** The ledger takes an outage to be the gap between two entries' stamps (`note_outage`). A leader that has lost its majority goes on stamping entries, and they
commit if it wins the next term. In the case of 4.6 s, an entry was stamped 0.7 s after the last acknowledged write, and the wait implies another 1.0 s after that.
The batch lane confirms no quorum before its heartbeat or its overflow entries. We did not see which of them it was.

**State.** Open. A fix must tell the ledger when its leader last saw a commit, which needs a new field in the entry. Confirming the quorum before each such entry would slow the batch lane at its busiest.
A stopped replica still serves for the agent's `--drain-delay`, and no run lost a request to this.
