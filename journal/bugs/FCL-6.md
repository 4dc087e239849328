# FCL-6: `--timeout` hid a job's failure

**Found by** a model tester, in 0.5.0.

**How it showed.** One job of `apply FOLDER --wait --timeout` failed, and another outlasted the timeout. The command exited with 3, and did not mention the failure. `run` did the same.

**Cause.** The failures were kept in the future that the timeout drops. The jobs are awaited in turn, so nothing ever looked at those after the slow one.

**Fix.** The failures outlive the wait. When a timeout or an unknown outcome cuts the wait short, the command looks once at each later job, unless the cluster was restored. Any failure gives exit 4. The message names the job at which the wait stopped.

**Test.** `a_timeout_hides_no_failure_before_or_after_the_slow_job` in `tailbound/tests/hosts/pipelines.rs`.

**Cost.** With several jobs, the command can end up to 2 s after its timeout. A job that gets no answer in that time stays unknown.
