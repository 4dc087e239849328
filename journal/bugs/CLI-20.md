# CLI-20: a version whose readiness came and went never failed

**Found by** a model tester, at c88506b.

**How it showed.** It was ready for one second in ten, and `--wait` never returned.

**Cause.** Its deadline ran from its last change of phase.

**Fix.** Until a replica is proven, its deadline runs from its first start. It is not judged while its host is unheard, and a restart that comes with a new start of its agent is excused and begins the time again.

**Tests.** `bad_versions::a_version_whose_readiness_comes_and_goes_fails_at_its_deadline` and `bad_versions::reboots_do_not_fail_a_version`, seen to fail without the fix.

**Cost and limits.** A log change for each replica that is proven before its rollout ends.
