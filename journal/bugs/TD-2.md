# TD-2: a secret could not be deleted until ten more programs were deployed

**Found by** a model tester, before the ten kept versions were released.

**How it showed.** A job moved to another secret, and was deployed twice more. `secret delete` of the old one still said "stop or change it first". 273a428 deleted it.

**Cause.** The check looked at every template that the job keeps, and a job now keeps ten good versions in place of one.

**Fix.** Only the present version, running tasks and the target of the next rollback hold a secret. A deletion forgets the last version that used the secret
and all before it. Forgetting that version alone would let a rollback pass over it unnoticed.

**Test.** Planner, `rollbacks::a_secret_is_kept_for_the_next_rollback_alone_and_its_deletion_forgets_the_versions_up_to_it`.
