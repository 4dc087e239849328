# LOP-9: a host that was upgraded from 0.5.0 kept its old keeper

**Found by** a model tester.

**How it showed.** After the upgrade and a `restart`, a replica still started on a volume that was emptied while the agent was down.

**Cause.** The fixes of BOP-22 and RHS-4 are in the keeper. An agent replaces a keeper only if the number that leads its messages differs, and nobody had raised it.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
