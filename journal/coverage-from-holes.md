# Coverage that neither overstates nor sticks

**Problem.** Three reports: a 5 s window that had just ended claimed a coverage of 1 with four seconds in it; a server that had rejoined overstated; and
in the run of 40 million spans, an outage's coverage never returned to 1.

## A hole looked like no tasks

Coverage was added up over the cells that existed. A timer made an empty cell for each second that had begun, four times a second, so for up to 250 ms a
second was simply absent. The same went for seconds still to come, and with a disk it would have gone for every outage.

| Option | Outcome |
|---|---|
| Make the empty cells sooner | Not built. It mends one of the three |
| Write a cell for every job and second of an outage | Not built. An hour of 900 services is 3.2 million cells, at the moment when a server starts |
| **A query adds up time, and not cells** | Chosen. Each stretch without a cell is charged with a lower bound on the job's tasks |

The bounds come from the hosts' last word, from a note of each job's tasks at the start of any gap over 50 s, and from the ledger: each running task
says since when it has run. The last is what a rejoined server lacked. Its rosters cannot know a task that started while it was away, but a query
waits for the quorum, so its ledger does. The reproduction now overstates in 0 of 300 queries.

## The outage that never recovered

**A wrong guess:** that this would show at a small scale. `lab scale spans --local 10 --tasks 30 --rate 30000 --seconds 105 --lag 75 --faults 45 --spread machine`
passed before any of these changes, with coverage whole 4 s after the hosts were heard. With a random quarter of the sources stopped for 3 to 4 s again and again, it took 9 s.
The cause that fits the large run, late exporters marked for good, had [been mended](forty-million-spans.md#after-run-7) after it, and that run was never repeated.

Reading the code gave a second cause, which these runs cannot show since their tasks never end. A silent host was charged with its last list of tasks, and
the charge was final. If one of them had crashed meanwhile, the host came back with fewer tasks than were expected, for good.

A server now remembers what it presumed of each host, as ranges of seconds, and takes it back when the host closes that second. A host whose last task
has ended goes on closing empty seconds until one has been received, or nothing would take back the rest. A simulated test has a task end during a cut,
and ends at 1. The stalled run above took 6 s after the change. [The large run](forty-million-spans-again.md) then took 23 s.

## Tasks that had just ended

That run overstated one second by 7 points. `lab scale spans` now reads the last 30 s again and again at every server, and afterwards holds each coverage to what the reading held (3d311df).
A task that has sent nothing yet may count as heard, so a reading is wrong only if it claims more than the tasks whose spans were not missing.

| `--local 10 --tasks 60 --rate 12000 --seconds 105 --lag 75 --faults 45 --spread machine`, one run each | Distinct readings | Worst overstatement |
|---|--:|--:|
| A returning host owes only its newest tasks | 238 | **9.1 points**: a coverage of 1, with 6 tasks of 66 missing |
| It owes the tasks that it had before (543627e) | 275 | 0 |
| And a task that has ended counts in the seconds before its end (3d311df) | 236 | 0 |

So the cause was guessed rightly. The last row mends a second one, which these runs do not reach and a simulated test does: a task that ended on a sound host left the rosters at once, and for up to 4 s
a silent host's task was not missed in its place.

## Seconds before the first request

A service with no spans rested on them until its first request, so its start-up was never covered, and `report` called a sound promise `kept where measured` at 82 to 96%.
Its ports now vouch for the half minute before that request (878b654).

One case still sticks: a gap is charged by job and not by host, so a task that ends while a server is down for over 50 s stays missing in the rest of that gap, unless the server copies a peer.

## When a task counts as missing

`coverage` is the share of a service's tasks whose requests a window holds. Where it cannot tell, it understates, and it returns to 1 once
everything has arrived. Requests and spans each have their own.

| Case | Its tasks count as missing |
|---|---|
| A host has not reported a second, and the seconds before and after it | From each task's placement until its end is logged. If the host was given up, that is until it returns or `host forget`. Only that host's own report fills the hole |
| A window has seconds that have just ended, or are still to come | In those seconds |
| An agent restarts, or pauses for over 5 s | From the last second that it reported until a second or two after each task's ports are watched again. If spans count its requests, until its exporters have surely tried again: as long as the agent was away, between 10 and 144 s |
| Some of a task's requests are unknown | By their share of its requests in that second |
| Its agent may not read packets, and it listens but has sent no span | Until one comes, which covers the two minutes before |
| A task is timed by its spans, and they may still be on their way | Until one from a later second has come, and the longest delay of the last minute has passed: 3 s at most |
| Such a task's spans come over 2.5 s late, it is busy and silent for that long, or its agent pauses for 1 to 5 s | Until spans have come from later seconds, by as long as the delay was. For good if that takes over a minute |
| A late task's SDK may have dropped spans | For good, in the seconds that were waiting |

An SDK may have dropped spans if its busiest recent second, times the delay and up to 2 s more, would fill `OTEL_BSP_MAX_QUEUE_SIZE`.
Spans that are not requests count at their average share. The same goes if the task restarted, if an export was rejected, if its agent paused for over 5 s, or if a busy task left a second without spans.

In the last second before an agent's restart and the first after it, coverage is below 1 but can be too high.
A window can still grow at a coverage of 1 if a task that looks idle holds its spans for over 3 s, or if one of a task's several exporters is later than any has been for a minute.
A queue that is made smaller in code can overflow unseen.
