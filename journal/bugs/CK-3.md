# CK-3: a returned host's endpoints were listed late

**Found by** the promise checker, once.

**How it showed.** All servers' disks were full, so no write was acknowledged after the host returned.

**State: a stated limit,** judged by reading. Its replicas may have died, so they wait until its report is committed, as [discovery](../../docs/routing.md#silent-hosts-and-slow-ones) says. The product was not changed. [Restored checks](../restored-checks.md) has the change to the check.
