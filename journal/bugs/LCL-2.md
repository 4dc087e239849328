# LCL-2: a scale changed the job's routes

**Found by** a model tester.

**How it showed.** A rollback held back a route that another job had. That job was stopped for a while, and the first was scaled. `scale` exited with 0, the live host name gave 404, and the other job's `apply` was refused since its route was taken.
A restart did the same, as did either once a held-back certificate was mended. FCL-3's fix had covered only a certificate that stayed unusable.

**Cause.** A scale or restart starts from the present version's specification, which still names the held-back routes. The ledger installs a version's routes whenever it can.

**Fix.** From cluster version 3, a version whose routes are held back takes the routes that are in force as its own. So only a file can install the others. This mends [NLA-1](NLA-1.md) too.

**Test.** `routes::only_a_file_installs_a_route_that_a_rollback_held_back`.
