# OPT-5: after a restore a host was `drained` while a database still ran on it

**Found by** a model-written tester.

**How it showed.** A job from after the backup took 25 s to save. `host drain --wait` returned at once, and the manual's next step would have killed it.

**Cause.** Only the ledger's tasks were counted, and a restored ledger lacks some.

**Fix.** A host's report of its folders also says whether it is still stopping a task that the servers do not know, with volumes or not. It is not `drained` while it is, nor after a restore until it has reported.

**Tests.** `restores::a_host_is_not_drained_while_it_stops_a_task_that_the_backup_lacks` and `volume_orders::after_a_restore_a_host_is_drained_only_once_it_has_said_that_it_runs_nothing`, seen to fail without the fix.

**Cost.** A host whose volume disk is not mounted makes no such report. After a restore it stays `draining` until the disk is back, or `volume resume --force`.

**Left** at first: a silent host that returns with a task that was given up ([OP5-2](OP5-2.md)).

**Check changed.** `every_stored_folder_and_backup_opens_whole` failed with this fix, since its drained host never reports. After a restore or a recovery it now expects exactly `draining`, and from a plain folder still `drained`.
