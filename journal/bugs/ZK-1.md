# ZK-1: a Go service that hangs on abandoned requests reads `kept`

**Found by** a model tester.

**How it showed.** A quarter of the requests hung, and their clients left before the target. The handler returned when its context ended, so net/http wrote an empty 200. The promise was `holding` and `kept`, direct and through proxies. Release 0.6.0 has it too.

**Cause.** `settle_unclaimed` counts an answer that follows the client's close as good if it is in time, though the close is what brought it. A proxy leaves a request that is not idempotent to the host.

**Fix.** An answer that follows its client's leaving is never good.

**Test.** `connections::a_request_that_its_client_left_is_told_of_once_whatever_the_service_does_next`, and `hedges::every_request_that_begins_ends_in_one_count`.
