# CLI-4. A repeat with `--key` said that nothing had changed

**Found by** a model tester.

**How it showed.** A batch job was run, and the answer was lost. The repeat, with the servers still out of reach, exited with 1.

**Cause.** The client began every request with nothing in doubt, though a given key means that an earlier try may have been applied.

**Fix.** With `--key`, a write stays unknown through unreachable servers, 503, 429, 401, 403 and 408, which all come before the key is looked up.
`join-token` records nothing, so it is no longer sent as a write.

**Test.** `a_repeat_stays_unknown_until_a_server_has_looked_its_key_up` in `client/src/retry.rs`, which fails without the fix.

**Cost.** A script that gives `--key` at its first try gets 3 where it got 1.
