# LAN-3: a team's count of queued tasks grew for good

**Found by** a model that read the code, and then tried it on a cluster.

**How it showed.** Two of three hosts were paused for 20 s, with best-effort replicas that could run nowhere else. After each such pause, `team list` showed two more queued tasks, though no job had any.
The same count is behind `tailbound_team_queued_tasks` and `--max-queued`.

**Cause.** A stand-in that has found no host is taken out of the queue when the original returns. That lowered the cluster's count, and not the team's.

**Fix.** It lowers both.

**Test.** `a_stand_in_that_never_found_a_host_leaves_its_teams_count_of_queued_tasks` in `crates/core/planner`.
