# CHK-5: a deaf server withdrew healthy replicas

**Found by** a model tester's checker.

**How it showed.** A server that could not hear some relays listed 1 or 2 of 3 healthy replicas.

**Cause.** Each server judged by its own hearing alone.

**Fix.** It asks its peers, over their feed ports, when they last heard each overdue host. A host is absent only if none has.

**Test.** `a_host_that_a_peer_hears_is_not_blamed_or_doubted`.
With the peers' answers ignored, it failed: the host was doubted.

**Cost.** While any host is overdue, a server opens a connection to each peer every 0.4 s. If relays are down for every server, replicas
that the promise can spare are withdrawn as before.
