# XO-5: `dev` hung if its folder had last run with a top relay

**Found by** a model tester.

**How it showed.** `dev --top-relays 1`, and then `dev` on the same folder, printed nothing for 40 s.

**Cause.** `dev` revoked only the left-out relays named `relay-N`, so the servers waited for `top-relay-1`.

**Fix.** It revokes the left-out relays of both levels.

**Test.** `dev_revokes_the_top_relay_that_it_leaves_out`.
