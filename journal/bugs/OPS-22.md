# OPS-22: replacing servers lost the history

**Found by** a model tester.

**How it showed.** Three servers were replaced one at a time, each once all were `up`. The history was gone.

**Cause.** A server was `up` before it had copied anything, and learned of fuller peers only through a relay.

**Fix.** A server that starts asks its peers directly. Until its disk has their recent and old history, its health says that it is behind,
and it removes no member. Seconds are now fetched in the same round as their minute.

**Test.** `an_empty_disk_is_filled_from_a_peer`, which has no relay, checks everything at the moment that the server says it is done.
With the wait taken out, it failed: the server said that it was done with 0 of 18 attempts.

**Cost.** A server is `up` about a second later, or some 5 s later if it needs a copy. One message is new.

**What went wrong on the way.** The first version waited until some peer answered, so that a lone server could never have removed a dead
newcomer.
