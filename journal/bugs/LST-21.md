# LST-21: beside 15 services, batch jobs did less than under 0.3.0

**Found by** the benchmark `real-many`.

**How it shows.** They did 15 to 31% less in their first 25 s, and the services had more bad windows. See [harvest](../../docs/harvest.md).

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
