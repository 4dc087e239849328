# LST-11: admission can put too many services on one disk

**Found by** a model. The record does not say how.

**How it shows.** A disk's capacity is not known, so it has no budget. [Admission](../../docs/capacity.md#why-a-job-is-refused) says so.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
