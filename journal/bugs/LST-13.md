# LST-13: a spike of a service's only replica closes its host

**Found by** a model. The record does not say how.

**How it shows.** The host refuses new promises for 15 minutes, whatever caused the spike. [Admission](../../docs/capacity.md#why-a-job-is-refused) says so.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
