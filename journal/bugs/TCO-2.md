# TCO-2: a team within its share is evicted in a mostly idle cluster

**Found by** a model tester, at c6735949.

**How it showed.** Two teams had equal weights. One filled one host of four, and the other required that host. Two of the first team's tasks were killed, for holding "200% of its share".

**Cause.** `Shares::level_among` in the planner divides only what the teams hold, so idle room is in nobody's share.

**Open.** No fix has been tried yet.

**Test.** `tco-2-evicted-within-its-share.py` in `tests/known-bugs/moves` is expected to fail.
