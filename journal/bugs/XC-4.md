# XC-4: a failed change to `every_host` was rolled back to one replica

**Found by** a model tester, in release 0.6.0.

**How it showed.** A job of three replicas had one after the rollback.

**Cause.** The rollback kept the count of the failed file, which is a placeholder with `every_host`. The other direction gave such a file a count.

**Fix.** A rollback to or from `every_host` takes the count of the version that it returns to.

**Tests.** `verdicts::a_rollback_to_or_from_every_host_has_the_count_of_its_own_file`.

**Cost.** None.
