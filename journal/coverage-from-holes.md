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
and ends at 1. The stalled run above took 6 s after the change. The large run has still not been repeated.

One case still sticks: a gap is charged by job and not by host, so a task that ends while a server is down for over 50 s stays missing in the rest of that gap, unless the server copies a peer.
