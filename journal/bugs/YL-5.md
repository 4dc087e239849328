# YL-5: Traefik cannot reach a gRPC job

**Found by** a model tester, in release 0.6.0.

Traefik is set up as in the manual, in front of a job with `protocol = "grpc"`.

All 20 calls failed with 500 or 502.

**Cause.** `node/server/src/routes/discovery.rs:123` always writes `http://`. This was read from the code.

**Open.**
