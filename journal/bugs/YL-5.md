# YL-5: Traefik cannot reach a gRPC job

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Traefik is set up as in the manual, in front of a job with `protocol = "grpc"`.

**Expected.** The service's URLs have `h2c://`, with which the control's calls all pass.

**What happened.** All 20 calls failed with 500 or 502.

**Runs.** 3 of 3, and the control passed.

**Cause,** from reading the code. `node/server/src/routes/discovery.rs:123` always writes `http://`.

**Open.** [Its test](../../tests/known-bugs/moves/yl-5-traefik-cannot-reach-grpc.py) is expected to fail.
