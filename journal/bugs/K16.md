# K16: a task that ended in an outage stayed missing

**Found by** earlier fault runs; a model tester traced it.

**How it showed.** After an outage of 65 s, seconds with every request counted kept a coverage of 0.5.

**Cause.** A long outage is one gap, which expects the tasks of its start whatever the hosts say later.

**Fix.** When a host closes a second of the gap with fewer tasks than it had then, the cell notes the difference.

**Test.** `a_task_that_ended_in_a_long_outage_is_not_missed_in_the_rest_of_it`.
It was seen to fail on the released code.

**Cost.** What each host ran is kept only for the last gap; see [LOAD-7](LOAD-7.md).

**The remainder.** A server that was away when an agent died gave a short `report` for up to a minute. It now asks its peers for their accounts, and takes each service's fullest.
So every report is worked out on every server. The test is `sockets::an_account_has_what_only_a_peer_has_counted`. If no peer answers in time the report may still be short, and a service's coverage says so.
