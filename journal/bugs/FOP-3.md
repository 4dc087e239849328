# FOP-3: the volumes of a team that a restore had lost could not be named

**Found by** a model tester.

**How it showed.** After a restore from before the team `pay` was made, `volume list` showed `pay/db`. But `volume list pay/db` and `volume remove pay/db` said that there is no such team.

**Cause.** Every request that names a team was refused unless the ledger had that team. Hosts report their folders whether it has or not.

**Fix.** The routes under `/v1/volumes` also take the name of a team that has volumes on the books. Other routes, and the check of the token's own team, are unchanged.

**Test.** `the_volumes_of_a_team_that_the_backup_lacks_can_be_listed_and_removed` in `hosts/volume_orders.rs`, which fails without the fix.

**Cost.** A request about volumes that names an unknown team scans the list of volumes.
