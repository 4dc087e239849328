# CLT-5: `https://` at a plain port failed the service

## Found by

A model tester.

## How it showed

5% of connections sent a TLS hello and got a 400. The promise was `broken`.

## Cause

A plain reply ended no step of the handshake, so the close failed it.

## Fix

A plain reply ends the step, if the task has served other clients. If it has not, the hello still fails: that is how a version that lost its certificate looks. A server that closes without a word still fails too.

## Test

`tls::a_hello_that_a_plain_port_turns_away_fails_only_if_nobody_else_is_served`. It was seen to fail without the fix, and the tester's script passes.
