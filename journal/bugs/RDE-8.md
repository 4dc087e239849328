# RDE-8: crashes of the old replica rolled out a version that never listened

**Found by** a model tester, on the fix for [RDE-2](RDE-2.md).

**How it showed.** The old replica was killed twice during the wait. It was stopped while it waited for its restart, and nothing answered.

**Cause.** Only an old replica that was ready at that instant counted as listening.

**Fix.** If the old version had traffic during this rollout, a replica of it also counts for 30 s after it went down, and for its first 10 s back.

**Test.** `bad_versions::a_version_that_never_opens_its_port_outwaits_no_crash_of_an_old_one_that_served`, which failed without the fix.

**Cost and limits.** A promised server that never opens its port, has traffic and crashes every few seconds needs a `ready` check in the version that mends it, as the failure says.
An old version with no traffic is not waited for, or no such crash loop could be mended without one.
