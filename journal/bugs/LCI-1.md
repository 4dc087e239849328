# LCI-1: a drain test lost one request on an overloaded machine

**Found by** a model that ran about ten test clusters at once on two CPUs.

**How it showed.** `deploys::no_request_fails_during_a_drain` failed with `failed requests by second: [0, 1, 0, …]`, over 16 seconds.

**Trace.** The request failed in the second second. The old replica is signalled only after its successor's good windows and the drain delay, near the end of those 16, so the drain had stopped nothing yet.
The test's client counts an answer that takes over 1 s as a failure, and the starved machine probably reached that. This is inferred, since the client does not record why a request failed. The nodes logged no warning.

**Open.** The test is unchanged. It passed six runs alone, which does not clear it.
