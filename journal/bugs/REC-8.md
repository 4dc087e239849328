# REC-8: a host that came back empty kept lowering coverage

**Found by** a model tester.

**How it showed.** Its former service had a coverage of 0.5 for five minutes, with every request counted.

**Cause.** A new agent with no tasks sent no delta, so the servers went on expecting its old ones.

**Fix.** Each start closes seconds until a server has one.

**Test.** `coverage::a_host_that_comes_back_empty_is_no_longer_missed`.
It was seen to fail on the released code.

**Cost.** A delta or two for each start.
