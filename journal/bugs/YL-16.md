# YL-16: Discovery answers a malformed `jobs=` with an empty list

**Found by** a model tester, in release 0.6.0.

`jobs=checkout search`, or `checkout;search`.

200, with no service and no target.

**Cause.** `node/server/src/routes/discovery.rs:141` drops the names that it cannot parse. This was read from the code.

**Open.**
