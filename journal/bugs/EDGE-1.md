# EDGE-1: A rollback passed a team's quota

A model found this by reading the code, and showed it on a `dev` cluster. It was never released.

A team with a quota of 300 MiB applied a job with one replica in place of three, gave the freed 200 MiB to a second job, and at once ran `rollback --to 1`.
All three were accepted, and the team held 500 MiB. Two seconds later the same rollback was refused.

Undoing an unfinished rollout skips the quota, because the job's claim keeps room for it. A change of size alone keeps no such room, but its rollback skipped the quota too.
Now a rollback skips it only where the room was kept. The test is `quotas::a_rollback_cannot_take_back_the_quota_that_a_scale_down_freed`, in the planner.
