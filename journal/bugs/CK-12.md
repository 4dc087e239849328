# CK-12, CK-14: servers waited ten minutes for deltas that nobody could resend

The promise checker found two wrong answers with one cause.

- CK-12 (seed 978475): two seconds were shown with 320 and 400 spans, and ended with 200 each.
- CK-14 (seed 908565): `report` had 8,332 requests of a service, and the same servers' windows had 8,338.

An agent that crashes while a server is down leaves its last deltas with the other servers. After two such crashes, each server had a delta that another lacked,
so each refused the others' copies and waited ten minutes for resends. None could come. In the first run the logs show refusals from 16:07:35 until the only holder's disk was emptied.
In the second they show refusals at the moment of the report. `/latency` takes the fullest server's window second by second, but `report` takes the fullest server's total.

Each delta already names the earlier starts whose deltas its agent still holds. The rosters now keep that list. When two histories differ only in starts that both know to be gone,
they are joined at the next copy, and the joined history claims those deltas, so that the other servers copy it.

Two simpler changes were rejected by reading. A shorter wait would join the sides of a split before their hosts resend, and a join keeps only the fuller of two cells.
Reusing the ten-minute join would leave the deltas on one disk, since that join claims nothing when both sides have the same job.

Test: `last_seconds_of_dead_agents_that_different_replicas_hold_reach_all_without_a_wait_for_resends`, which failed without the fix. Neither seed has been shown to repeat the faults' timing.

Still open: the deltas are on one disk until the join, which takes up to about a minute, or ten if the host stays away. `report` can be below the windows for as long.
Seed 831137 then showed it: a count of 20 ended as 6. Only one server had the delta, since the other two were restarting. The agent was killed 2 s later, and its folder was emptied.
More faults kept the histories from joining, and that server was replaced a minute on.

## A needless throttle in the same run

`floor_ends` failed in the first run. The floor had ended on time, and every job ran at full speed for 6 s. A second floor then held them for 3 s.
It began as the clock passed the last second into which a step of 12 s had dated the breach's late requests.
The servers judged those seconds as if they were new, so one bad window next to them ordered a floor. No log names the order, so this cause is inferred from the timing.
Such a second now counts only if a host calls it bad when it comes. Test: `late_requests_that_a_fast_clock_dated_ahead_are_no_part_of_a_breach_when_their_second_comes`.

The first version demanded a bad host in every window. That would have missed breaches above p99, where the merged misses can be convincing although no host's are.
