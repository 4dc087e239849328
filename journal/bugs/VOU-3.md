# VOU-3: a version that `--wait` had failed was kept as good

**Found by** a model tester, at b97c7502.

**How it showed.** `apply --wait` exited with 4. The next version was applied at once, and failed too. The automatic rollback restored the first of the two.

**Cause.** The wait judged the crash loop before the planner had logged it. The next version then replaced one whose rollout was complete.

**Fix.** While the version is watched and most of its replicas are in doubt, the wait goes on. It ends when the failure is logged, or when enough replicas have lasted.

**Test.** `outcomes::a_failure_that_undoes_a_version_is_logged_before_a_client_hears_of_it`.

**Cost and limits.** One dying replica among sound ones is reported only once those have lasted for 10 s. Such a version fails the wait and is still kept as good.

**Later.** [Such a version now fails](../a-control-for-trials.md).
