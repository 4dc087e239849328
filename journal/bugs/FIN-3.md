# FIN-3: a stop-first rollback took a second replica of three down

**Found by** a model-written checker's record of a fault run, once, after the fixes for [CHK-1](CHK-1.md) and [DEP-5](DEP-5.md).

**How it showed.** A rollout had replaced two replicas, and the third's successor had been starting for half a second. A rollback was then accepted, and 0.16 s later one of the two that served was stopped.

**Cause.** The record was not kept, so this comes from the code. An outgoing replica counted as serving from its first instant of readiness, while an incoming one needs 2 s.

**Fix.** Both need 2 s.

**Test.** `turns::a_rollback_does_not_lean_on_a_replica_that_has_only_just_started`. It fails without the fix.

**Cost and limits.** A stop-first rollout waits up to 2 s after an old replica's restart.

The same run showed two more things. With all relays slow, replicas that the promise could spare were withdrawn for a second, as [discovery](../../docs/routing.md#silent-hosts-and-slow-ones) says. One second's coverage stayed below 1, which is untraced.

**State: the remainder is not traced,** judged by reading. It is in the [known issues](../../docs/known-issues.md).
