# XL-13: expired calls end a gRPC connection at a gateway

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The gateway is paused for 3 s. One channel makes 200 calls a second with a deadline of 0.5 s, and has a stream open.

**Expected.** The stream lives, as it does when the deadlines are long.

**What happened.** GOAWAY `too_many_resets`, and the stream ends with `UNAVAILABLE`. 2 of 2 runs, and 2 controls passed. 0.5.0 has it too.

**Cause,** from reading the code. `node/router/src/front/mod.rs:60` allows 250. The router allows 10,000, for this very reason (`http.rs:45`).

**Open.** [Its test](../../tests/known-bugs/moves/xl-13-expired-calls-end-the-connection.py) is expected to fail.
