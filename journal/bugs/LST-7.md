# LST-7: at 50,000 hosts, endpoints and measurements are late

**Found by** runs with simulated hosts.

**How it shows.** A change of endpoints took 20 s to reach callers, and a paused relay's hosts stayed stale for its 10 s. See [performance](../../docs/performance.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
