# PRO-8: a service that was overloaded from its start never got a replica

**Found by** a model tester, at c88506b.

**How it showed.** One worker that waits 20 ms a request got 70 a second. It failed every request for good, with 1 of 4 replicas on an empty host, and was not shown as blocked.

**Cause.** A breach counted as a limit only above a rate that had held, or with the CPU saturated. And when a replica could not be added, nothing said so.

**Fix.** A replica is added when most have been in breach for 16 windows, with a request always in progress, at a rate that has never held. Requests that fail at
once do not count. No limit is learned from this, since a slow dependency looks the same. If none can be added, the job is blocked.

**Tests.** `needs::a_service_that_is_swamped_from_its_start_gets_a_replica_or_is_shown_as_blocked`, which failed without the fix.
The tester's case passes.

**Cost.** A service whose dependency is slow from its start, or at its highest traffic yet, grows to `max_replicas`.

**One that got only some of its replicas** was a lead. On real processes it was shown as blocked for as long as it was overloaded. But the block ended with the breach, though the replicas were known to be too few for the promised rate.
It now stays. `a_promise_that_got_only_some_of_its_replicas_stays_blocked_when_its_traffic_falls` was seen to fail without that.
