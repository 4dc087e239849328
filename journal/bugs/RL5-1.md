# RL5-1: `--unused` deleted the data of replicas that a rollback had taken away

**Found by** a model tester, who tried to break the fix of [OP5-4](OP5-4.md). The bug is older.

**How it showed.** A new version went from one replica to three, confirmed writes on all, failed and was rolled back. `--unused` then deleted two replicas' only data.

**Cause.** Who gave the count was asked only in a cluster that had been restored.

**Fix.** It is always asked. At first the answer was forgotten at a stop, which `unused_takes_a_replica_that_was_scaled_away_before_its_job_stopped` showed.

**Test.** `volume_orders::unused_spares_the_replicas_of_a_version_that_was_rolled_back`, seen to fail without the fix.

**Cost.** Volumes that were scaled away before the upgrade or a rollback are removed with `--replica`, until the job's next new version.
