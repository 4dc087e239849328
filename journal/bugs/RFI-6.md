# RFI-6: healthy gRPC over TLS with large requests read `unmeasured`

**Found by** a model that retested the second fix of [K10](K10.md), which caused it.

**How it showed.** Requests of 60 kB came over a 20 Mbit link, each with a span and in time. 43 of 229 were unknown.

**Cause.** Writes that were over 5 ms apart were taken for separate calls, and the pieces of one upload can be.

**Fix.** That rule is undone on a connection that has carried 4 kB in large writes with no answer between them.

**Tests.** New steps of `join::shed_calls_are_unknown_although_the_others_overlap_on_their_connection`, seen to fail without the fix, and of `tls::an_upload_is_one_request_and_a_pipeline_is_known_to_be_rough`.

**Cost.** On those connections, shed calls that overlap others are unseen again, as part of K10.

**State.** Fixed, judged by reading. Since [one source](../one-source-for-requests.md) counts requests, the port's rounds are not compared with spans, and the test of that has gone. [K10](K10.md) has the present rule and its test.
