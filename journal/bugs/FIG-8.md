# FIG-8: a request that upgraded to h2c counted as good at its `101`

**Found by** a model tester, at c88506b.

**How it showed.** 480 of 480 requests got a 500 after 300 ms, and all counted as good.

**Cause.** The request ended at the upgrade, as a websocket's does.

**Fix.** It goes on as HTTP/2's first stream.

**Tests.** In the requests crate: `http2::a_request_that_upgrades_is_answered_on_the_first_stream`. Seen to fail without the fix. The tester's case now gives: 480 of 480 failed.

**Cost and limits.** None. An older test asserted the wrong answer, and that part of it was replaced.
