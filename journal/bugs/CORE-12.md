# CORE-12. A connection broke off after a refusal

**Found by** a model tester.

**How it showed.** A cut-off server refused a write of 40 kB, and the next request on that connection got no answer.

**Cause.** The refusal was sent with the body unread, after which the connection was closed without notice. 401 and 403 did the same.

**Fix.** The body is read first. The answers that still leave one unread (408, 413, 429 for want of a slot, and an unknown route or method)
say `Connection: close`.

**Test.** `after_a_refusal_a_connection_works_or_was_said_to_close` in `server/requests/arrival.rs`, which fails with the released program.

**Cost.** The 5 s within which a 503 comes now count from the end of the body.

K28, two reads that broke off in a run on separate machines, looked like this. Whether it had this cause is not known: that server had
also just lost its power, which resets old connections.
