# DEP-9: a good version was rolled back when traffic paused

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** A worker that polls with a fifth of a core had no requests after `apply`.

**Cause.** A busy replica without measurements never passed if the old ones had ever had traffic in the rollout.

**Fix.** That holds only while they have traffic.

**Tests.** `bad_versions::a_version_is_not_blamed_for_traffic_that_has_paused`, seen to fail without the fix.

**What that left.** A stop-first version that could not be measured passed after 10 s. It now fails at its deadline if its port or its callers show that requests reach it:
`evidence::a_stop_first_version_whose_requests_cannot_be_measured_is_undone_unless_none_come`, seen to fail without that change.

**Limits.** It still passes if nothing shows a request, since that cannot be told from traffic that has paused.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
