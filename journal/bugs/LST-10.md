# LST-10: a spike does not bar replacements, deploys or growth

**Found by** a model. The record does not say how.

**How it shows.** It bars only new promises, as [admission](../../docs/capacity.md#why-a-job-is-refused) says.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
