# CON-8: a client that left in time counted by its span, if its path had an escape

**Found by** a model tester, in the fix of [RFG-6](RFG-6.md).

**How it showed.** With `/users/ann%20lee`, 7 of 595 requests were late, where none of 540 was.

**Cause.** A request and its span are matched by a hash of the path, and Flask's span has the path without its escapes.

**Fix.** Both are decoded first. The same tester saw `exclude = ["/poll"]` miss `GET http://x/poll`, so a scheme and host are taken off too.

**Test.** `filter::tests::a_path_is_the_same_with_escapes_or_after_its_host`, seen to fail without the decoding. The tester's script now has 0 of 540.

**Cost.** One more pass over each path.

**State.** Fixed, judged by reading. Since [one source](../one-source-for-requests.md) counts requests, no span is matched with a request, and the test above has gone. The nearest is `a_request_whose_client_left_in_time_does_not_count_by_its_span`.
