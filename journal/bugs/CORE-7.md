# CORE-7. A revoked token's write was applied after the revocation

**Found by** a model tester.

**How it showed.** A request's headers came, its token was revoked, and its body came 7 s later. It made a new admin token.

**Cause.** The token was checked once, before the body was read. The same gap let a revoked token make a join token, or wait in the queue
behind its own revocation.

**Fix.** The body is read before anything is checked. The admission lane looks for the token again in the ledger that it plans on. If the
revocation is only in the draft, the write waits a turn, so that its 401 rests on a committed fact.

**Test.** `a_token_that_is_revoked_before_the_body_comes_does_nothing` in `server/requests/arrival.rs`, which fails with the released program,
and `a_write_behind_the_revocation_of_its_token_is_refused_once_that_has_committed` in `lanes/tests/turns.rs`, which fails without the lane's check.

**Cost.** One more hash and three lookups for each write.
