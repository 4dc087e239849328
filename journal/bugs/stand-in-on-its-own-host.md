# A host took the stand-in of its own replica

Two of the first three fault runs on the redesigned reconciler reported a needless replacement. A job that required one host was due a stand-in while that host was cut off, and no host suited it.
When the host returned, its measurements were fresh at once, but the ledger called it silent until the next patrol. In that moment the stand-in was placed on it.

I first took the check to be out of date, since stand-ins were new. The event named the same host twice, which showed that the check was right.
A host that is present and has a fresh measurement now gets no stand-in. Test: `a_host_that_returns_is_not_given_the_stand_in_of_its_own_replica`.

A model tester found its twin for best-effort replicas, which may be placed on a silent host. The stand-in went there and was due a stand-in itself, five times a second, and 43 of them started when the host returned.
No replica now goes to a host whose replicas all have stand-ins. Test: `a_best_effort_stand_in_waits_if_only_silent_hosts_suit_it`.
