# TCO-3: best-effort memory is charged at the newest version's size

**Found by** a model tester, at c6735949.

**How it showed.** Two replicas of 512 MiB ran on while a version that asked for 512 GiB was never placed. Their team was charged for about 1,020 GiB meanwhile.

**Cause.** `Job::best_effort_share` in the ledger multiplies the current version's size by the number of live tasks. Fair shares read the same meter.

**Open.** No fix has been tried yet.

**Test.** `tco-3-usage-at-the-newest-size.py` in `tests/known-bugs/moves` is expected to fail.
