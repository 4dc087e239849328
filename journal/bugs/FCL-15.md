# FCL-15: two equal `Content-Length` fields failed HTTP/2 clients

**Found by** a model tester, in 0.5.0.

**How it showed.** A replica's answer gave its length twice. It reached curl through the gateway over HTTP/1, and failed over HTTP/2.

**Cause.** The router passed both fields on, and HTTP/2 clients such as curl refuse that.

**Fix.** `merge_lengths` makes one field of equal lengths, also of `2, 2`, in answers and in requests (RFC 9110, section 8.6). The gateway and the router share it. Lengths that differ are handled as before.

**Test.** `http2_peers_get_a_repeated_length_once` and `an_answer_that_repeats_its_length_gives_it_once` in `router/tests/calls/passing.rs`.

**Cost.** One more look-up of a field for each request and answer, which was not measured.
