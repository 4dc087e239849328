# CK-19: a repeated second hides another host's gap in coverage

**Found by** the promise checker, on seed 827267.

**How it shows.** All servers' clocks stepped back, and one host's second report of a date made up for another's missing one. [The runs](../promise-checker-runs.md#five-servers) have the trace.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
