# TOP-9: a restore shows other teams' reports to `default`

**Found by** a model tester, at c6735949.

**How it showed.** A backup from before the first team was restored. A reader token of `default` then got another team's job, promise and figures from `report`.

**Cause.** The server's `http/preflight.rs` screens answers only if `ledger.is_shared()`, but the latency history outlives the restore.

**Open.** No fix has been tried yet.

**Test.** `top-9-restore-shows-other-teams-reports.py` in `tests/known-bugs/moves` is expected to fail.
