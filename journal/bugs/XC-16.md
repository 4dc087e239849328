# XC-16: a `scale` just after `apply` skipped the hearing of callers

**Found by** a model tester, in release 0.6.0.

**How it showed.** A version that failed every call of its caller rolled out.

**Cause.** A hearing began only if the version that brought the program was still the present one. A `scale` of the caller also struck it from the witnesses.

**Fix.** Both now go by the program, and not by the version.

**Tests.** `hearings::a_scale_of_either_job_around_the_deploy_does_not_skip_the_hearing`.

**Cost.** None.
