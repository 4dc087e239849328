# FCL-4: `apply --wait || rollback` undid a good deploy if the apply was refused

**Found by** a model tester.

**How it showed.** The file was refused or invalid, so it made no version. The `rollback` then undid the deploy before it.

**Cause.** Nothing told the servers that the deploy which the script meant had never begun.

**Fix.** The ledger notes a refused file, and `apply` reports every other failure: an invalid file, a wrong flag, an unchanged job, an outage or a SIGTERM. Until the job's next version, a `rollback` without `--to` is refused. See [the essay](../versions-and-runs.md).

**Test.** `failed_applies::*` in the planner, and `commands::a_rollback_after_an_apply_that_made_no_version_undoes_nothing`.

**Cost and limits.** A failed `apply` writes one log entry. An `apply` that is killed by SIGKILL reports nothing. One that reaches no server leaves its report in the temporary folder, where a `rollback` on another machine does not find it.
