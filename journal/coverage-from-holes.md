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
