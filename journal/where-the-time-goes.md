# Where the time goes

## The question

The main job is batch work finished on a full cell while promises hold. [The one-machine cell](fair-cell-benchmark.md) leaves two questions that only separate machines can answer.

1. Its hosts share caches and cores, so filling one host slows the others. That flatters separate pools, and may hide what Tailbound can gain. What does each policy finish when hosts are apart?
2. It has eight hosts and one gateway. How does the policy behave with hundreds of hosts and many callers?
