# LCL-4: a finished batch job can roll back to a version whose secret was deleted

**Found by** a model tester.

**Cause.** The ledger's `change_access` leaves ended jobs out of `earlier_users`, so `forget_versions_through` skips them.

**Open,** with no expected failure.
