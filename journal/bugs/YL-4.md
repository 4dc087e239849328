# YL-4: An `exec` that is repeated with another token runs twice, with no event

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `POST /exec` is sent again, with the same body and `Idempotency-Key`, under a second deployer token.

**Expected.** The first session, or 422.

**What happened.** The command ran again, in a new shell that took input. The only `exec` event named the first token. The leader's audit log does name both.

**Runs.** 3 of 3, and the control passed.

**Cause,** from reading the code. `node/server/src/routes/exec.rs:43` takes the session's id from `Write::nonce`, which hashes the token. The key's fingerprint does not.

**Open.** [Its test](../../tests/known-bugs/moves/yl-4-exec-repeated-with-another-token-runs-twice.py) is expected to fail.
