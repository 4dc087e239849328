# VOS-1: calls reached another machine

**Found by** a model tester, in the fix of [UCL-6](UCL-6.md). It was never released.

**How it showed.** A host's name had its own IPv4 address, and an old IPv6 address of a machine that listened on the same port. Routers and gateways passed on that machine's answers.

**Cause.** A dial connected over IPv6, and asked who owns the port over IPv4.

**Fix.** A dial tries IPv4 addresses first, and always asks the address that it reached.

**Test.** `calls_do_not_go_to_a_stranger_at_another_address_of_the_hosts_name`.

**Cost.** A name whose IPv4 address is silent does not work, though its IPv6 address is right.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
