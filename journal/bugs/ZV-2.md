# ZV-2: a lost replica was relieved while direct clients failed on it

**Found by** a model tester.

**How it showed.** Two thirds of the requests went straight to a replica whose host failed, and kept its address. The report said `kept` at full coverage. Release 0.6.0 said `unknown`.

**Cause.** `is_proxied` compares the proxies' rate with the replicas' latest counts, which lack the clients that are stuck on the lost replica.

**Fix.** The rule is deleted, since no count can show that nobody still calls the old address. A lost replica lowers coverage until `host forget`, as in 0.6.0.
