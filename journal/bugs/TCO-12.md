# TCO-12: the rollback of a best-effort version passes the quota

**Found by** a model tester, at c6735949.

**How it showed.** A reserved job was scaled from four to one while its host's agent was down, and another job took the freed quota. A best-effort version of the first then failed.
The team ended at 1400 of 800 MiB. In one run the rollback also undid the acknowledged scale-down.

**Cause.** `check_versions` checks only committed classes, but the new version brings the `way_back` claim into force.

**Open.** No fix has been tried yet.

**Test.** `tco-12-best-effort-version-passes-quota.py` in `tests/known-bugs/moves` is expected to fail.
