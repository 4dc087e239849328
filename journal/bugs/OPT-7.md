# OPT-7: after the upgrade, a container lost its volume's old path

**Found by** a model-written tester, as a lead.

**How it showed.** The upgrade moves default volumes and leaves a link. A plain process can follow that, but a container that was started again had only the new path. c88506b promised "the same volumes back", at the path in their variable. It did not say that the path stays, but nothing changed it on one host, so a program may have stored it.

**Cause.** Only the volume's present path was mounted.

**Fix.** While the link exists, the volume is mounted at the old path as well. The variable has the new one.

**Test.** `containers::a_container_still_finds_its_volume_at_the_path_that_an_earlier_release_gave_it`, seen to fail without the fix. It makes the link itself, and does not run c88506b.

**Left.** They are two mounts, so a rename from one path to the other fails as it does between disks. The old path goes with the link, and at a `volume move`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
