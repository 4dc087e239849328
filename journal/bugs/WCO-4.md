# WCO-4: an automatic rollback drops an acknowledged `scale`

**Found by** a model tester. It is open for a raised count, and was not judged on 0.4.0.

**How it shows.** A service is scaled from 2 to 5 during a deploy. The deploy fails, and 2 replicas run.

**Cause.** Only manual rollbacks and those of canaries keep a raised count.

**What was tried.** Keeping every count caused [YPL-1](YPL-1.md). A lowered count is still kept, as `rollbacks::an_automatic_rollback_keeps_only_a_lowered_count` shows. A fix must not let added replicas hold up or fail the rollback.

**Test.** `tests/known-bugs/moves/wco-4-failed-deploy-drops-a-scale.py`, which is expected to fail.

**A later attempt** added the scaled replicas after the rollback (b4139d13). A model tester read that the rollback would never settle if their room was taken meanwhile. Nobody ran that lead, and the attempt was undone.
