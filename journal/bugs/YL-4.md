# YL-4: An `exec` that is repeated with another token runs twice, with no event

**Found by** a model tester, in release 0.6.0.

`POST /exec` is sent again, with the same body and `Idempotency-Key`, under a second deployer token.

The command ran again, in a new shell that took input. The only `exec` event named the first token. The leader's audit log does name both.

**Cause.** `node/server/src/routes/exec.rs:43` takes the session's id from `Write::nonce`, which hashes the token. The key's fingerprint does not. This was read from the code.

**Open.**
