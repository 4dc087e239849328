# LIM-3: an unreadable reply that paused was timed too short

**Found by** a model that read the manual of 0.3.0.

**How it showed.** Under TLS or an unknown protocol, a reply was taken to end at 250 ms of silence.

**State: fixed for TLS,** judged by reading. A reply that goes on is unknown: `tls::a_reply_that_goes_on_after_a_silence_is_not_good_unless_it_waited_for_its_reader`. Without TLS, 15 of 15 such replies in an unknown protocol were timed within the target, and also counted as `unread`. That case is open. It is in the [known issues](../../docs/known-issues.md).

**Expected failure.** `tests/known-bugs/moves/lim-3-paused-reply-is-timed-too-short.py` shows what is open.
