# XO-1: `volume move --copy` started a replica on an emptied spare

**Found by** a model tester, at 5d7a47e3.

**How it showed.** After a move, the spare's files were deleted. The way back to that spare succeeded, and the replica served none of its keys.

**Cause.** A folder that is chosen where it lies has no source to be compared with, so the ledger marked it unverified, and the host ignored its seal.

**Fix.** Such a move is `Source::InPlace`. Its host is told of no source, and makes the check of any other start. So agents of 0.6.0 check it too.

**Tests.** `a_replica_goes_back_to_a_spare_only_when_that_has_all_its_files`, and the planner's `a_spare_is_checked_against_its_seal_until_that_is_waived`.

**Cost.** A variant of cluster version 4. A spare that was changed, or is a copy from a host that died, needs `--unverified` or `volume accept`.
