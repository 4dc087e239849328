# UNL-7: any task could steer another team's traffic

**Found by** a model that read the manual, and shown at 5d7a47e3.

**How it showed.** A best-effort task told routers over UDP that a healthy replica had stalled. That replica's share of requests fell from half to none.

**Cause.** A witness or coordinator took any sender's word.

**Fix.** Subscriptions, testimony and words to a coordinator end with an HMAC. The key is a hash of the cluster's authority, so nothing is stored for it. A caller gets it with a job's endpoints, and a host with its assignment.
The question of whose a port is changes nothing, and stays open. So routers of 0.6.0 still reach every replica, and they read a signed datagram as before, since they stop before its end.

| Option | Why not |
|---|---|
| Heed only hosts' addresses, or low ports | Tasks have their host's address, and a router need not be root |
| Sign with each node's certificate | A signature for each request of a surge, and a certificate does not fit a datagram |
| Heed unsigned words until every host is new | One host that is down would keep the hole open, and the ledger does not know gateways' releases |

**Tests.** `sharing::callers_without_the_key_are_routed_but_steer_nobody`, and the one before it, with a witness that has no key.

**Cost.** 32 bytes and an HMAC for each such datagram. During an upgrade, a caller of 0.6.0 gets no warnings from a newer witness, and no share from a newer coordinator. It acts as when those are unreachable.

**Left.** Relays see the key, and so do the tasks of an agent without root (K40). A forgotten host keeps it until the authority is replaced. Replies are still protected only by their nonce.
