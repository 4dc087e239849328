# RSC-2: enrolling a host again stopped its jobs with secrets

**Found by** a model tester, in the fix of [K38](K38.md). It was never released.

**How it showed.** An upgraded host with `--label` enrolled again as the manual says, with a token for its name. A service with a secret that required the label was stopped.

**Cause.** A new key dropped the labels that were believed of the old one.

**Fix.** A token that an admin made for that one name, and that has no labels, leaves them. Its holder gets the host's tasks and their secrets anyway. A token for a prefix still drops them.

**Test.** `separation::a_job_with_secrets_heeds_only_the_labels_of_a_join_token` now enrols in all three ways. It fails on the program before the fix.

**Left.** `tailbound hosts` does not mark a label that is only claimed; a refusal and `why` name it.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
