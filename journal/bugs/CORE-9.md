# CORE-9. Two repeats under a key did not get the first outcome

**Found by** a model tester.

**How it showed.** A repeated `POST /v1/tokens` gave an expiry counted from the repeat. A revocation that had got 409 was applied when repeated.

**Cause.** The expiry was worked out anew, and that 409 was made before the ledger was asked.

**Fix.** The ledger remembers each token that was made for as long as it keeps keys, and the answer is built from that. The 409 goes through
the log like any other refusal.

**Test.** `a_repeat_gets_the_first_token_and_expiry_even_after_its_revocation` and `a_repeat_gets_the_first_refusal_to_revoke_a_host` in
`server/requests/identities.rs`. Both fail with the released program.

**Cost.** A list in disk format 3.

## Join tokens

A repeated request for a join token made another, since the route recorded nothing.

**Fix.** From cluster version 3, a request with a key goes through the log. Its receipt keeps the token's date and expiry, from which any server signs the same text. The ledger does not hold the text.

**Test.** `a_repeat_on_any_server_gets_the_first_join_token`, in the same file.

**Limit.** The key is ignored while the cluster takes no writes, since a join token may be what mends that, and until the cluster's version has been raised.
`tailbound join-token` sends a key only with `--key`.
