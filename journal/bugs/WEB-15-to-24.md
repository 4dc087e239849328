# WEB-15 to WEB-24: commands and pages that misled

**Found by** model testers, at 273a428. Three faults of `why`, `status` and the job file's hints are here too.

| How it showed | Cause | Fix |
|---|---|---|
| A steady 301 ms against 150 ms read 165% | The controller hears of an overdue request at its age so far, and never again | It also gets ended requests, which give the size of a tail that is over its target. Its decisions are unchanged |
| "No requests", "no job is held back" and a tenth of the true rate, in a silence | Absent figures were shown as zero, and the rate was taken over unheard seconds too | The API says `unheard`, and `seconds` counts only those that a host reported |
| "Not been heard for 3 s" after 17 | The limit was printed | `Survey::silence` words it for every screen |
| A resize that fits nowhere blamed "hosts that a replica is leaving" | Those hosts were ruled out before their room was looked at | They give their shortfall, and the advice counts on growth in place |
| A batch job's events lacked its throttles | Only `why` knew of cuts that name no job | `JobEvents` serves both |
| A service's events named no throttled job | The same | The event names up to eight |
| A refused update was nowhere on its job | Only a job with no record looked for refusals | `refusal` stands until a version or a stop. A first try forgot that topics only pick blocks of events, and any later event hid it |
| An idle job was named as taking the CPU | The busiest other job was named, however idle | A rival must explain the wait, and programs outside tasks are named |
| `status` listed an earlier run's failures | Tasks did not know their run | A run records its first task |
| `gpu` suggested `cpu` | Any name that was 60% alike was suggested | Only slips of the hand are, and false friends have their own advice |

**Tests.** `peers/dashboard/truth.rs`, `hosts/explanations.rs`, `hosts/reports.rs`, the planner's `resizes.rs`, and `jobfile`'s `reading.rs`.
