# PUB-11: a batch job held every outgoing port to a service's upstream

**Found by** a model tester, at 273a428.

**How it showed.** A batch task leaked connections to a store, and a guaranteed service could no longer connect to it.

**Cause.** Nothing bounded a task's outgoing ports, and a throttle frees none.

**Fix.** The task that holds the most [is evicted](../../docs/protection.md#outgoing-ports) once they run short.

**Test.** The controller's tests of `port_hoarders`. The tester's case passes.

**Left.** Ports in `TIME_WAIT` belong to no task.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
