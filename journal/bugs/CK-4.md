# CK-4: too few endpoints were listed while relays were slow

**Found by** the promise checker, once.

**How it showed.** The servers had no measurement of a host for 10 s.

**State: a stated limit,** judged by reading. A silent host's endpoints may be withdrawn, as [discovery](../../docs/routing.md#silent-hosts-and-slow-ones) says. The product was not changed. [Restored checks](../restored-checks.md) has the change to the check.
