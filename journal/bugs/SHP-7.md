# SHP-7: `routes` and `why` hid the route with every miss

**Found by** a model tester, on a running cluster.

**How it showed.** `/users/search` was late once a second among thousands of `/users/NAME`. It was shown only as part of `/users/*`, and `why` named no route.

**Cause.** A route needed three misses to stay apart, and that was decided anew each second.

**Fix.** Each task remembers the 32 routes that have lately missed most, and spares those with a twentieth of the misses. Three are needed only over the period that is read. Sparing only the seconds with a miss would have dropped the route's good requests.

**Test.** `a_route_that_fails_once_in_several_seconds_keeps_its_row_and_its_good_requests`.
