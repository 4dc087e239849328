# VCA-6: a direct request with `tailbound-hedge` was never late

**Found by** a model tester, in the fix of [UCL-1](UCL-1.md). It was never released.

**How it showed.** Of 80 such requests 40 were late, and the promise was kept.

**Cause.** Hosts believed that header from any client.

**Fix.** Its value is the port of the router's end of the connection, and a host believes it only on a connection from that port.

**Test.** `records/hedges.rs`, and `only_a_hedge_is_marked_as_one_for_its_replicas_host`.

**Cost.** If a NAT between hosts changes ports, a late hedge is a second miss again. A client can still write its own port on purpose, which hides only its own requests.

**Timed.** `cargo bench -p tailbound --bench requests -- 100000 1000` ran c8604420 and 6933f997 in turn, three times each. The agent took 0.209, 0.205 and 0.191 cores before, and 0.199, 0.183 and 0.228 after.
The whole runs took 5% more CPU, much of it in the part with no agent. The second commit has other fixes too.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
