# PUB-4: a healthy MySQL server was `broken` if its clients closed prepared statements

**Found by** a model tester, at c88506b, from public reports of the same fault elsewhere.

**How it showed.** 564 of 1,764 requests were late, and batch work was throttled, though all 600 queries were in time.

**Cause.** In a protocol that cannot be read, every message of over 6 bytes had to be answered.

**Fix.** Each task learns which messages need no answer: those after which the client goes on, and is answered in time. A small message is known by its size and first five bytes, since size alone confuses a short query with the close. Until its kind has been answered once, silence after it is unknown.

**Tests.** In the requests crate: `unknown::a_message_that_needs_no_answer_is_no_request_and_a_hang_is_still_seen`. Seen to fail without the fix. The tester's case now gives: no failure, no breach and no throttle, with the stand-in server.

**Cost and limits.** A service that has never answered a small message is unknown, not failed. Large one-way messages inside TLS still look like requests.

**Later.** A model tester found that long or numbered one-way messages halved the coverage: all long messages were one kind, and each numbered one a new kind. A message is now also known by its start alone or its size alone, once two such have been passed over and none answered. `unknown::long_or_numbered_messages_that_need_no_answer_are_no_requests_either` was seen to fail without that, and the tester's cases have a coverage of 0.98 or more. A numbered message that is as long as some request is still unknown.
