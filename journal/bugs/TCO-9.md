# TCO-9: `--max-queued` refuses a scale-down

**Found by** a model tester, at c6735949.

**How it showed.** With the team's queue nearly full, scaling a best-effort service from six running replicas to three got 409 `over_quota`.

**Cause.** `check_limits` in the ledger counts every replica as newly queued.

**Open.** No fix has been tried yet.

**Test.** `tco-9-queue-limit-refuses-scale-down.py` in `tests/known-bugs/moves` is expected to fail.
