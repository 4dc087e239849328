# FVE-1: half a request's head gets 12 s

**Found by** a model tester.

**How it showed.** A gateway cuts off a client that has sent half of a request's head after 12 s, and not 10.

**Cause.** The first idle verdict only begins a graceful shutdown, and the next comes 2 s later.

**Fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `front::half_a_head_is_cut_off_at_the_limit`.
