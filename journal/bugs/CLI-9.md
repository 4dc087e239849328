# CLI-9: counters leapt when a target came back

**Found by** a model tester.

**How it showed.** `promise_requests_total` rose by 3,777 for 68 requests.

**Cause.** It gave the present target's tally under a label that names only the quantile.

**Fix.** It adds up all tallies of the quantile.

**Test.** `a_quantile_counts_each_request_once_as_its_target_changes_and_changes_back`, for the sum.
With only the present target's tally, it failed.

**Cost.** None.
