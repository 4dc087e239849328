# LCL-1: a good version that was well within its promise was rolled back

**Found by** a model tester.

**How it showed.** A service promised p50, got one request a second, and was slow with each seventh. A deploy of the same program exited with 4 after 61 s. With random delays, 8 of 44 deploys failed so, at p50 and p75.

**Cause.** Each bad window cost eight good requests in a row, whatever the promise allowed. Such a run never came, so the replica got a single look at its deadline.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
