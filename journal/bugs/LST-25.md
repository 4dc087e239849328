# LST-25: a deploy waits too briefly after an outage

**Found by** the promise checker, on seeds 264871 and 20270110.

**How it shows.** Replicas were stopped 4.8 to 4.9 s after writes had failed for 6.4, 6.8 and 8.1 s. Another run had 5.0 s after 6.1 s, which the check allows.

**Cause.** The ledger takes an outage to be the gap between two entries' stamps (`note_outage`). A leader that has lost its majority goes on stamping entries, and they
commit if it wins the next term. The batch lane's heartbeat is stamped up to 1 s into the outage, which fits the 5.0 s. Once 32 hosts' requests wait behind that entry, `feed` stamps up to
12 more, at any later time. That would explain the longer shortfalls, but their records are gone, so it is inferred.

**State.** Open. A fix must tell the ledger when its leader last saw a commit, which needs a new field in the entry. Confirming the quorum before each such entry would slow the batch lane at its busiest.
A stopped replica still serves for the agent's `--drain-delay`, and no run lost a request to this.
