# REV-6: a leader whose log was unread stopped all writes

**Found by** a model reviewer, and by a model tester as PUB-17, at 273a428.

**How it showed.** The reader of the leader's standard error paused. After about 750 writes every write failed, and the leader kept the lead.

**Cause.** Each thread wrote its own log lines, and the admission lane writes an audit line for each write.

**Fix.** In servers, relays, agents, gateways and the router's worker, lines go through a bounded queue to one thread (`transport/src/log.rs`).
Audit lines have 32 MiB of room and others 4 MiB. A line in the place of dropped ones counts them.
A write's answer waits up to 100 ms for its audit line, away from the lane, so that a kill just after the answer does not lose the line. No answer waits once the log is further behind.
A node's last error and its panics use the queue too, and the node waits up to 2 s for the queue before it exits.
Keepers still write directly, to the task folder that all their work needs anyway.

Handing the lead over was rejected. Servers often share a log shipper, and would pass the lead round.

**Tests.** `unread_log` among the `server` tests, and the unit test in `log.rs`.

**Cost.** One more thread in each node, and a wake-up of it before each write's answer. Lines that are still queued when a node ends are lost, and nothing counts them.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
