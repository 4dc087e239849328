# SPEC-4: any cgroup error dropped a host to process controls

**Found by** a model's review of c88506b, by reading. The test below then showed it.

**Cause.** Every error counted as "this user may not have cgroups". One came from a `--batch-cgroup` that lacked a controller which the agent's own had.

**Fix.** The controllers that both offer are used, and the rest are listed as missing. If a cgroup was named, or tasks are in cgroups, an error stops the start and names its file.

**Test.** `groups::a_batch_cgroup_that_lacks_a_controller_serves_and_one_that_cannot_be_used_is_an_error`, which fails with the old fallback.

**Cost.** An agent that is given a cgroup which it cannot use no longer runs.
