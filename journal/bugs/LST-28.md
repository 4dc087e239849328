# LST-28: five tests failed in one full run

**Found by** a full run of the tests, before 0.4.0.

**How it shows.** They passed in the next. Their names were not kept.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
