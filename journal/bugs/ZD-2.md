# ZD-2: a best-effort singleton blocks a drain for ever

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** A service held a lock while it ran. Its successor could not start until it stopped, and it was not stopped until the successor was ready.

**Cause.** The fix of LST-5 gives up only on a successor that is queued. One that is placed is awaited with no limit, and is not tried on another host.

Open.
