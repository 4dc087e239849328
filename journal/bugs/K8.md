# K8: a request can count twice, or not at all, across an agent's restart

## Found by

A model, while measuring.

## Cause

One agent counts a task's requests at its port up to a moment that it writes down, and the next counts later ones by their spans. A reply and its span can fall
on different sides of that moment. After a crash on a stalled or full disk, the moment that was written is older than the windows that were sent.

## Fix

None, and none was built. The first needs each request's identity to be handed over, which a port does not know. For the second, an agent could hold its windows back until the
moment is on disk, but a stalled disk would then silence a healthy host.

## Test

A script in `tests/known-bugs`: where spans end 100 ms after their replies, 510 of 500 requests count. If the load goes on, as many are missed when the next agent starts, so a cure for one side alone would make the total worse.
