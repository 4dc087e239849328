# XOP-1: a forgotten host keeps its tasks behind a relay of 0.4.0

**Found by** a model tester.

**How it showed.** An upgraded host whose relay still ran 0.4.0 was forgotten, and its tasks ran on.

**Cause.** Since [K38](K38.md) a host wants a server's signature for that, and the old relay sends none.

**Fix.** None in the program. The manual already had relays upgraded before hosts, and now gives this reason. There is no expected failure, since it needs a second build.

**Ruled out.** Believing a relay that says it is old. Any relay could say so, and end a host's tasks.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
