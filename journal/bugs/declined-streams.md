# HTTP/2 streams that nginx declined counted as failed

**Found by** a model tester: the port's meter showed 0.50% failed, while all 80,000 requests succeeded.

**Cause.** nginx retires a connection with `GOAWAY` after 1,000 requests. Clients send the streams above the last one again. The meter skipped that frame, and failed those streams at the close.

**Fix.** Such a stream counts when it comes again, unless it had already missed its target. So does one that was refused for passing the service's announced limit on streams.

**Not chosen.** Excusing every `REFUSED_STREAM` and `GOAWAY` would show no failure for a service that sheds all its load that way.

**Tests.** The last two in `requests/tests/records/http2.rs`.
