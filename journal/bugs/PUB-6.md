# PUB-6: a request that met the close of an idle connection was not counted

**Found by** a model tester, at c88506b, from public reports of the same fault elsewhere.

**How it showed.** 60 of 600 requests got no answer, and Tailbound had no failure.

**Cause.** Data after a close counted only on a new, unused connection.

**Fix.** The connection is read on after the service closes it, and each request that comes fails. A goodbye, or the rest of a request that was counted, does not.

**Tests.** In the requests crate: `connections::a_request_that_is_dropped_or_crosses_an_idle_close_fails`, which asserted the opposite before. Seen to fail without the fix. The tester's case now gives: 60 of 600 failed.

**Cost and limits.** It counts even if the client then tries again and succeeds.
