# YL-16: Discovery answers a malformed `jobs=` with an empty list

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `jobs=checkout search`, or `checkout;search`.

**Expected.** 400, on which Traefik and Prometheus keep their last list.

**What happened.** 200, with no service and no target.

**Runs.** 3 of 3, and the control passed.

**Cause,** from reading the code. `node/server/src/routes/discovery.rs:141` drops the names that it cannot parse.

**Open.** [Its test](../../tests/known-bugs/moves/yl-16-discovery-ignores-a-malformed-list.py) is expected to fail.
