# CI-7: one failed request counted as two

**Found by** a model, which ran the tests again and again.

**How it showed.** `the_service_exports_one_span_for_each_request_of_the_client` counted one error too many in 4 of 408 runs.

**Cause.** Two requests that overlapped could be paired with each other's spans, so a good one failed as well as the bad one.

**Fix.** It went with the pairing of spans and requests. `meter/failures.rs` sets failed spans against the port's failures by number alone.

**Test.** `a_failure_among_requests_that_overlap_counts_once`. It was written after the pairing had gone, so it has not been seen to fail.
With 100 bursts of 16 real requests, release 273a428 counted 21 errors too many, and this code was exact in 3 of 3 runs.
