# FIG-11: behind a local NAT rule every request failed twice

**Found by** a model tester, at c88506b.

**How it showed.** 500 good requests counted as 1,000 failures.

**Cause.** The replies leave from another port, so the tap saw only the client's side, and took silence for failure.

**Fix.** A client that acknowledges what the tap has not seen makes its connection one-sided, and its requests unknown. After that, silence on a connection whose service has not been heard is no failure at that task, unless the client tries to connect again.

**Tests.** In the requests crate: `unknown::a_connection_whose_replies_are_out_of_sight_is_unknown`. Seen to fail without the fix. The tester's case now gives: no failures.

**Cost and limits.** Such requests are not timed.
