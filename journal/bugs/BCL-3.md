# BCL-3: a wait passed replicas that it had not watched

**Found by** model testers, at 273a428.

**How it showed.** A service had no `ready` check, and the wait exited with 0 in four cases:

| Bug | Trigger |
|---|---|
| BCL-3 | The version crashed after 6 s, and the job had 200 older tasks |
| BCL-8 | It crashed so, and `apply --wait` was repeated |
| K14 | It crashed so, and the command was `wait` |
| BRE-6 | The host of a replica other than the youngest died after 4 s |

**Cause.** The rule that each replica must last for 10 s lived in the command line. It read one page of tasks, ran only if its own `apply` had changed the job, and asked about one host.

**Fix.** The servers apply the rule to every replica, as part of [the outcome](BCO-1.md). A life counts only until the host's last measurement.

**Tests.** `outcomes::no_command_passes_a_version_that_dies_seconds_after_each_start` on real processes. In the planner, `the_silence_of_no_replicas_host_counts_as_life`, and the good case in `a_healthy_version_succeeds_and_so_does_a_worker_that_is_restarted_after_each_spell`.

**Cost and limits.** Without a check, `wait` and the `--wait` of `scale`, `restart`, `rollback` and `promote` take about 8 s longer. `rollout.state` still turns `complete` after 2 s, so API clients must read `/outcome`.
The host times a finished life: see [VOU-1](VOU-1.md).

We did not make `rollout.state` follow the outcome. The promise checker and the benchmark of the API wait for `complete` on services with no check, so each wait would grow by 8 s, and with it the checker's timing.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.

**Expected failure.** `tests/known-bugs/moves/bcl-3-rollout-completes-before-its-outcome.py` shows what is open.
