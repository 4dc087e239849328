# LST-18: the example service showed failures that its client did not see

**Found by** a model, in one run.

**How it shows.** A few requests counted as failed. No more was recorded.

**Likely cause.** gunicorn closes a connection after 2 s of idleness. A request that crossed that close counted as failed, and many clients repeat it without a word. The run itself was not repeated.

**Fix.** The port cannot see whether the client gave up, so such a request is unknown. It raises the most misses, and not the least. A reset, or a close before the service has sent anything, is still a failure.

**Test.** `connections::a_request_that_is_dropped_fails_and_one_that_crosses_an_idle_close_is_unknown`. It had expected a failure.
