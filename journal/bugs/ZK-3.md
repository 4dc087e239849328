# ZK-3: an abandoned request counts as three misses in the report

**Found by** a model tester.

**How it showed.** Clients cancelled 0.5% of a healthy p99 service's requests. The report said `unknown`, with up to 1.5% missed. Release 0.6.0 says `kept`, and so does this one if the requests are idempotent.

**Cause.** The host books such a request as unseen, which lowers coverage, and the bound takes missing coverage at more than its face value. A proxy books it as unread.

**Fix.** Hosts book such a request as proxies do, as unread, which leaves coverage alone.

**Test.** The same as for [ZK-2](ZK-2.md).
