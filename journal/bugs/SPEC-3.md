# SPEC-3: running batch tasks could be lost from sight

**Found by** a model's review of c88506b, by reading. The test below then showed it.

**Cause.** Each start of an agent or keeper chose anew between `--batch-cgroup` and the agent's own cgroup, by whether the first existed.

**Fix.** A class stays where it is. In the v2 tree a named cgroup that is missing is made, idle if it is for batch work, so there is nothing to choose.

Storing the choice was ruled out: it would not help a host that an earlier release has set up.

**Test.** `groups::tasks_that_began_without_the_batch_cgroup_are_found_once_it_is_there`, which fails without the first rule.

**Cost.** A misspelt `--batch-cgroup` is made and used.
