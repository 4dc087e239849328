# DEP-10: a good best-effort version was rolled back during maintenance

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** Its only host was drained for 70 s.

**Cause.** A minute in the queue failed a version, whether or not the old one had a host.

**Fix.** It fails only if an old replica still runs, or if it has no replica and an open host has the labels of the old version.

**Tests.** `bad_versions::a_best_effort_version_is_not_blamed_while_its_only_host_is_drained`, seen to fail without the fix.

**Cost and limits.** A version that lacks a replica stays in progress if the old one would lack it too. [BCO-5](BCO-5.md) has the case in which it would not.

**Its wait** never ended. It now fails after five minutes without a step, and names the replica that lacks a host. The version stays, and goes on when there is room.
The test is `stalls::the_wait_for_a_best_effort_version_that_lacks_a_host_ends_and_the_version_stays`.
