# ZK-2: abandoned hangs read `kept` with `measure = "spans"`

**Found by** a model tester.

**How it showed.** A quarter of the requests hung, and their clients left before the target. The promise was `holding` and `kept`. The doubt's own fix recommends that setting. Release 0.6.0 has it too.

**Cause.** Where spans count, the meter drops `Left` exchanges, and a proxy assumes that the host counts them.

**Fix.** One function counts the requests that clients leave, whichever source counts the others.

**Test.** `meter::a_request_whose_client_left_in_time_is_unknown_and_does_not_count_by_its_span`.
