# FIG-25: slow uploads with large heads made a service `broken`

**Found by** a model tester, at c88506b.

**How it showed.** The promise broke while 0 of 500 requests were late.

**Cause.** A request whose head was cut was taken for complete, and so became overdue.

**Fix.** As [FIG-1](FIG-1.md): the head is read whole, or the request is unknown.

**Tests.** In the requests crate: `clocks::a_slow_upload_with_a_long_head_is_not_overdue`. Seen to fail without the fix. The tester's case now gives: `holding`, with 0 of 500 late.

**Cost and limits.** Tasks that need whole packets cost more CPU; see [FIG-1](FIG-1.md).
