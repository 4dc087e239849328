# LIM-9: very late requests made no bad second

**Found by** a model that read the manual of 0.3.0.

**How it showed.** Requests that arrived after their minute was rolled up joined its counts, and not a report's bad seconds.

**Cause.** The rollup no longer had the second's other requests.

**Fix.** A rollup keeps the stretches in which it had requests, and its busiest second's count. A late second that had none is judged as usual. Any other is bad if its misses would break the target even beside that many good requests. So no second is wrongly called bad. One that was only just bad, or that lies within an incident and had requests, may still go uncounted. The verdict does not depend on it.

**Test.** `requests_that_come_after_a_rollup_take_its_marks_back_and_add_its_bad_seconds`, in `crates/core/history/tests/history/lone/late.rs`. `a_late_hosts_misses_make_bad_seconds_beside_another_hosts_good_requests` is beside it.

**Cost.** About 25 bytes in each rollup, with the figures that the bounds need.
