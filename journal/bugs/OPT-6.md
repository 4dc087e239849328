# OPT-6: after the upgrade, `--unused` deleted the source of an earlier move

**Found by** a model-written tester.

**How it showed.** A move was ordered under c88506b, and its copy never arrived. After the upgrade, `volume remove --unused` deleted the only data.

**Cause.** A source is known by the note that a move leaves, and format 2 left none.

**Fix.** At the upgrade, each home that shares its name with a folder on another host, and has no running task, is noted as untried. No folder of that name is deleted until a task has run on the home, or the home is itself removed or left. The notes of today's moves would not do: half a copy under the same name would clear one, and the other makes the host compare files.

**Test.** `volume_orders::the_source_of_a_move_from_before_the_upgrade_stays_until_the_replica_has_run_on_the_copy`, seen to fail without the fix.

**Cost.** If a moved replica is not running at the upgrade, its old folder stays `removing` until its next start, even if it has run on the copy before.

**Replaced.** At the upgrade, every unfinished move is now [verified by checksum](../verified-copies.md), and no earlier spare counts as unused. The tests are
`a_move_from_before_the_upgrade_is_verified_and_unused_leaves_its_source` and `a_move_that_format_3_did_not_finish_is_verified_and_its_source_is_kept`.
