# BOP-17: after a stop and an edit, `--unused` deleted a replica that nobody scaled away

**Found by** a model tester, on 273a428.

**How it showed.** Tailbound had added a replica under load. The job was stopped and applied with an edit, and `--unused` deleted that replica's data.

**Cause.** As in [RZ5-2](RZ5-2.md): every `apply` counted as the user's word on the number of replicas.

**Fix.** That of RZ5-2. The job still returns with the count in its file, and the added replica's folder is `kept`.

**Test.** `a_stop_and_an_edit_do_not_make_an_added_replicas_volumes_unused`, in the planner's `autoscaling.rs`.
