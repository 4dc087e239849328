# RCT-3: a young task's requests go uncounted after an agent's restart

**Found by** a model tester.

**How it showed.** An agent was killed just after it had launched a task, and the next agent's tap was made to open 4 s late. Seconds with requests had no counts, at full coverage.

**Cause.** The guard takes a task that is adopted within 1.5 s of its start for a new one, with no requests so far. It is not told which tasks were adopted. This is what [CI-5](CI-5.md) left.

**Open.** No fix has been tried yet.

**Test.** `rct-3-young-task-before-the-tap.py` in `tests/known-bugs/moves` is expected to fail.
