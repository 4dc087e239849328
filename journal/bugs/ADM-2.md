# ADM-2: no join token could be had for the server that the others were waiting for

**Found by** a model tester.

**How it showed.** All three servers restarted, and one had lost its disk. It needed a join token, the token needed a quorum, and the quorum needed that server.

**Fix.** Without a quorum, a server issues a token for the name of one of its members, to a rescue token only. An ordinary token may have been revoked
without this server knowing, and whoever can make a rescue token holds the authority's key already.

**Test.** `a_rescue_token_gets_a_member_its_join_token_while_the_others_wait_for_it`, which fails without the fix. The script passes.

**Cost.** None.
