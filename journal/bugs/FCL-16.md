# FCL-16: a scale just before an automatic rollback deploys the failed program

**Found by** a model tester.

**How it showed.** A `scale` or `restart` between a deploy's failure and its automatic rollback deploys the failed program again.

**Cause.** It was seen once, and not traced.

**Open,** with no expected failure. A fix in the planner was drafted, but there was no time to test it.
