# FIG-14: the wait for a `100 Continue` was not counted

**Found by** a model tester, at c88506b.

**How it showed.** 210 of 300 uploads were late, and `/latency` had none.

**Cause.** The body started the clock again.

**Fix.** The clock runs until the `100`, or until the client sends its body without one.

**Tests.** In the requests crate: `clocks::the_wait_for_a_100_continue_counts`. Seen to fail without the fix. The tester's case now gives: 213 late against the client's 215.

**Cost and limits.** None. An older test's expected time left that wait out, and now has it.
