# OPR-3: `--volume-dir` at the upgrade stranded the default volumes

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** `volume list` gave a path that did not exist, and the replica's next start failed.

**Cause.** With that flag the agent never looked at the task folder's volumes.

**Fix.** They stay in use, with a warning that says how to move them, until the given folder has held a volume.

**Test.** `a_volume_dir_that_is_given_at_the_upgrade_strands_no_volume`. It fails without the fix. The finder's script now passes.

**Cost and limits.** They are not moved for you, since the given folder may be a mount point whose disk is away.
