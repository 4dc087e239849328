# LST-9: CPU that other programs use rules out no host

**Found by** a model. The record does not say how.

**How it shows.** It only makes the host less attractive, as [admission](../../docs/capacity.md#why-a-job-is-refused) says.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
