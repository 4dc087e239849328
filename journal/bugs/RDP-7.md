# RDP-7: `plan` called a stopped batch job new

**Found by** a model tester, in the fix for [HOST-11](HOST-11.md). It was never released.

**How it showed.** `apply` then did nothing, and `--wait` exited with 4 though every task had succeeded.

**Cause.** Only admission had the new rule.

**Fix.** Both use one rule, and a stopped job whose tasks all succeeded has finished.

**Test.** The end of `programs::run_reports_its_own_run_though_another_has_followed`.

**Cost and limits.** None.
