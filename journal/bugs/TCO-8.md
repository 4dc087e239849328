# TCO-8: stopping replicas are outside the quota

**Found by** a model tester, at c6735949.

**How it showed.** A team with a quota of one core applied and stopped four jobs that used their `stop_timeout` of an hour. It held all four cores, and its claim read 0.

**Cause.** `claim_with` in the ledger counts nothing for a stopped job or a stopping task. That may be meant, but the manual names no such exception.

**Open.** No fix has been tried yet.

**Test.** `tco-8-stopping-replicas-pass-quota.py` in `tests/known-bugs/moves` is expected to fail.
