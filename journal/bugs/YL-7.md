# YL-7: A revoked token's long poll gets later events

**Found by** a model tester, in release 0.6.0.

A token is revoked during its `GET /v1/events?wait=60`. Someone runs `exec` 10 s later.

200, with the later event and its command line. It is one answer for each open poll, within 60 s.

**Cause.** `node/server/src/routes/events.rs:43` reads later ledgers without checking the token again. By the code, watches of endpoints do the same. This was read from the code.

**Fix.** A long poll checks its token again before it answers.
