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

**Cost and limits.** Without a check, `wait` and the `--wait` of `scale`, `restart`, `rollback` and `promote` take about 8 s longer.
The host times a finished life: see [VOU-1](VOU-1.md).

**`rollout.state`** at first still turned `complete` after 2 s. For the minute after a rollout it now asks the outcome's own rule (`Survey::unconfirmed`), of the replicas that the rollout placed.
Following the whole outcome would turn it back to `in_progress` whenever a host is lost. API clients of services with no check now wait 8 s longer for `complete`.
The test is `verdicts::a_rollout_with_no_check_is_unconfirmed_until_its_replicas_have_lasted`. `deploys::apply_waits_out_a_lone_replica…` timed its fault by the early `complete`, and now does by the reason that comes in its place.
