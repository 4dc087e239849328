# FIG-23: after an agent's restart, websocket messages counted as failed requests

**Found by** a model tester, at c88506b.

**How it showed.** 379 messages that needed no answer made a service `broken`.

**Cause.** An old connection that could not be recognised was timed by turns, and silence failed it.

**Fix.** A websocket's frame is recognised on an old connection. On any other old, unreadable one without TLS, silence is unknown until the service has answered on it once. At a port that is otherwise read, such traffic is unknown, where it was dropped.

**Tests.** In the requests crate: `unknown::an_old_connection_that_is_never_answered_has_not_failed`. Seen to fail without the fix. The tester's case now gives: no request counted.

**Cost and limits.** A service of an unknown protocol that hangs across an agent's restart is seen to fail only on new connections.

**The rest** is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
