# XVE-2: the second of two close deploys of a self-ending worker was rolled back

**Found by** a model tester, in the fix of [APP-1](APP-1.md). It was never released.

**How it showed.** Every version exited with 3 after 22 s. The third came before the second's first exit, and was rolled back.

**Cause.** What the old program did was forgotten at each revision.

**Fix.** A version that is replaced during its watch is taken to crash if the one before it did.

**Test.** `bad_versions::a_habit_of_crashing_outlives_versions_that_were_too_young_to_show_it`.

**Cost and limits.** If a version mends such crashes, and the next brings them back within that minute, it is not rolled back.
A deploy is still rolled back if it follows the job's first start, a `restart` or a rollback before any replica has exited.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
