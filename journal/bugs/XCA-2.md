# XCA-2: requests that `include` leaves out dilute the hung ones

**Found by** a model tester. Release 0.4.0 has it too.

With a span's name in `include`, 34 of 100 included requests hung, and a p95 promise read `kept`. A router cannot see a span's name, so it counts each quick answer as good. Counting none would let one timeout break the promise. The servers would have to weigh callers' misses against the hosts' count.

The promise's state and the comparison of versions in a rollout had the same fault.

**Fix.** `callers/dilution.rs` scales the callers' good requests down to as many as the hosts counted. If the misses are then too many, `kept` is `null`, the promise is `at_risk`, and a version that alone has them is not trusted.
Calling it a breach was rejected: the hung requests may be of a name that is left out. The history does not keep filters, so a report makes this check for every job, and allows for the hosts' coverage.

**Tests.** `calls_that_the_hosts_leave_out_do_not_make_up_for_hung_ones` in the server's `routes/report.rs`, and the two `calls_that_a_spans_name_leaves_out_*` in the planner's `decisions/callers.rs`. All were seen to fail without the fix.

**Cost.** If requests that are left out time out often, a healthy promise has no verdict until its filter names paths. Routers are unchanged.

**Left.** Hosts' late answers and callers' hung requests are judged apart, so each may use a whole error budget.
