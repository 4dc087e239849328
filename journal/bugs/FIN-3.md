# FIN-3: a stop-first rollback took a second replica of three down

**Open.** Found by a model-written checker's record of a fault run, once, after the fixes for [CHK-1](CHK-1.md) and [DEP-5](DEP-5.md).

**How it showed.** A rollout had replaced two replicas, and the third's successor had been starting for half a second. A rollback was then accepted, and 0.16 s later
one of the two that served was stopped.

**Cause.** Not traced. The count of turns in `planner/src/reconcile/trim.rs` is the place to look.

**In the same run,** also untraced:
- With the relays' links slow, all servers listed 1 of a service's 3 healthy replicas for about a second. That is like [CHK-5](CHK-5.md), whose fix does not cover it.
- One second of one service kept a coverage below 1 on all three servers, with no agent away.
