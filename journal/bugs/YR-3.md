# YR-3: One server's own clock dates rescue tokens and certificates

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The leader's clock, one of three, is wrong. Fleet time is right throughout.

**Expected.** 900 s, and a host that joins.

**What happened.** A day ahead, a rescue token (an admin's) lasted 87,300 s. 20 minutes behind, it got 401 at once. 100 days behind, a new host enrolled with a certificate that had expired, and was still out 75 s after the clock was mended, since no server renews an expired one.

**Runs.** 2 of 2, and 1 of 1 control passed.

**Cause,** from reading the code. `node/server/src/startup.rs:44` and `routes/enrolment.rs:185` use `clock::wall()`, and not `replica.time()`. `credentials.rs` puts no limit on a rescue token's remaining life. A joining node stores its certificate without the check that a renewal has (`node/transport/src/enrol/renew.rs:79`).

**Open.** [Its test](../../tests/known-bugs/moves/yr-3-a-servers-own-clock-dates-credentials.py) is expected to fail.
