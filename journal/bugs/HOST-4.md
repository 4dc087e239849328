# HOST-4: `run --wait` reported another run

**Found by** a model tester, at c88506b.

**How it showed.** The task failed, a scheduled run followed at once and succeeded, and the command exited with 0.

**Cause.** The next run cleared the job's counters, which were all that the command looked at.

**Fix.** The ledger keeps the last 16 outcomes by their positions in the log, and the command looks for that of its own write. If that is gone, it exits with 3.

**Test.** `programs::run_reports_its_own_run_though_another_has_followed`. It fails without the fix. The finder's script now passes.

**Cost and limits.** New state in disk format 3. Runs that overlap share one outcome, and an earlier run's failure is reported without its task's reason.
