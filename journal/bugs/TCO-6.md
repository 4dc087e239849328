# TCO-6: a third team's unplaceable task skews the others' shares

**Found by** a model tester, at c6735949.

**How it showed.** A team of weight 4 queued one task that no host suited. Two teams of equal weight then stayed at 10 tasks to 2, and went to 6 each once that task was stopped.
The manual does not say how lent room is divided, so it is arguable whether this breaks a promise.

**Cause.** `Shares::level_among` counts the weight of every waiting team, even one that can use no room.

**Open.** No fix has been tried yet.

**Test.** `tco-6-unplaceable-job-skews-shares.py` in `tests/known-bugs/moves` is expected to fail.
