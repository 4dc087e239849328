# XU-15: Beside batch work, a slow dependency scales its caller out

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The traffic is steady, batch work runs on the hosts, and a dependency turns slower than the caller's target.

**Expected.** The replicas stay, as they do with no batch work (`--alone`).

**What happened.** 2 replicas became 5, since its tail is "at about 195% of its target with 2 replicas, and at about 186% of it with 5". gunicorn went from 2 to 4 when PostgreSQL turned slow, and still had 4 over a minute later. 2 of 2 runs showed it. The control passed once.

**Cause,** from reading the code. `is_enough` fails for any tail over half of the target, even if no part of it is a queue (`core/planner/src/capacity/full_hosts.rs:51`, `reconcile/width.rs`). The known bugs mention widening for small gains, but not this trigger.

**Open.** [Its test](../../tests/known-bugs/moves/xu-15-slow-dependency-widens-the-service.py) is expected to fail.
