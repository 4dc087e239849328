# TF-7: the spans of the agent's own checks counted as unknown requests

**Found by** a model tester, in the first build with [one source](../one-source-for-requests.md). 273a428 was right.

**How it showed.** A healthy service had an `http` check, and made its spans by hand, with no parent and no `User-Agent`. At 30 requests a second, 68 were `unread` in 70 s, and the promise and its report were `unmeasured`.

**Cause.** Only the pairing with the port had given such a span away. Without it, the span was a surplus, and a failed check's was a failure.

**Fix.** The port counts the checks and their failures, and they account for as many spans, less those that are left out anyway. Spans that are of no request no longer stand for later encrypted answers that have none.

**The cost.** Where checks have no spans, each hides one span of a request that the port did not see, as any untraced request does.

**Left.** New requests cancel the oldest surplus spans, so a surplus shows only once it exceeds 1.5 s of the traffic. Here that took 45 s.

**Tests.** The last two in `crates/core/requests/tests/records/failures.rs`, and `connections::an_answered_check_is_counted_apart_from_the_requests`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
