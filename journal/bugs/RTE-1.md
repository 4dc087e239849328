# RTE-1: a replica that failed at once drew most of a busy router's requests

**Found by** a router test that took 26 s where its neighbours took one. To place 40 long polls on a healthy replica, it had to send thousands to a failing one.

**Cause.** A replica's cost was multiplied by 32 times its share of errors. A failing replica has no open requests, so it won every choice once the others had over 32 each.

**Fix.** The factor is now 24 times the failures for each success, which has no upper bound. One error still gives a factor of 8.

| Three modelled replicas, one failing; 1,000 requests a second of 200 ms each | Failed, of 10,000 |
|---|--:|
| A random choice | 3,333 |
| Before | 7,013 |
| After | 236 |

**Left.** Errors fade with time and not with requests, so the busier the others are, the more often the failing replica is tried.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
