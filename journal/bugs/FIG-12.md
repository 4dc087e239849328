# FIG-12: a gRPC stream whose first message took two frames was timed to its end

**Found by** a model tester, at c88506b.

**How it showed.** 200 prompt first messages of 20 kB all counted as late.

**Cause.** Only a message that was whole in one frame counted as the first.

**Fix.** The first message's length is followed across frames, even if its prefix is split. A frame counts when its last byte has gone.

**Tests.** In the requests crate: `http2::a_streams_first_message_answers_it_however_many_frames_it_takes`. Seen to fail without the fix. The tester's case now gives: 0 of 200 late.

**Cost and limits.** None.
