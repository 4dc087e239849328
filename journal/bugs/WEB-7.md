# WEB-7: the dashboard left a token in the address bar

**Found by** a model tester at c88506b.

**How it showed.** "Try another server", while that one was down too, left the whole token in the address bar and the history.

**Cause.** The link carried the token in its address, and only the page at the other end took it out.

**Fix.** The link carries none. Asking first whether the server is up would still have put the token in the history.

**Test.** `dashboard::over_https_it_says_when_its_server_is_gone_and_offers_another` follows the link to a dead server in Chromium, and reads the history.
It fails on the earlier program.

**Cost.** The user signs in again on the other server, and then gets the same page.
