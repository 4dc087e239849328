# STR-1: ordinary reads crashed servers

**Found by** a model tester, at 273a428.

**How it showed.** A thousand clients read `/v1/discovery/traefik` once a second. A server aborted within 3 s with a stack overflow, then the next, and the quorum was gone.

**Cause.** Every request was put straight into the readers' rayon pool. A thread that waits for its parallel iterator runs whatever else the pool holds, on the
same stack, so the depth of the stack was the length of the queue.

**Fix.** Requests wait outside the pool, which holds no more of them than it has threads. The other queues were bounded with it (`server/src/http`):

| Queue | Before | Now |
|---|---|---|
| Waiting for a reader thread | In the pool, for any time | Behind their own route, for 2 s |
| Requests in progress | 10,000 for all, so reads or tokenless callers could shut writes out | Apart for reads, long polls, writes, enrolments and unknown tokens |
| Bodies | 10,000 times 256 KiB | 64 MiB for each kind |
| Unsent answers | Bounded only in time | 256 MiB |
| Latency queries | One blocking thread each, which outlived its client | 16, each counted until it ends |
| Forwarded writes | A connection each, beyond the descriptors kept | 2,048 |
| Connections | When full, nobody new was served, `/v1/health` included | The longest idle makes way |

Larger stacks would only have moved the crash. A runtime for clients alone was built and taken out again: Raft and the feed already have their own.

**Tests.** `limits::a_flood_of_costly_reads_gets_429_while_writes_and_other_reads_go_on` and `limits::idle_connections_and_callers_without_the_right_make_way_for_a_write`.
Neither passes against 273a428. The tester's script passes with 1,000 and 3,000 clients.

**A wrong first fix.** A latency query took its turn before it waited for its server's start, which lasts 5 s. A fault run's three reads a second filled the 16 turns
and got 429. The turn now covers the query alone: `limits::reads_that_wait_for_a_server_to_start_are_not_refused_as_a_flood`.
The 2 s also ran while the server was paused, so it woke and refused a handful of reads. They are now counted in steps, of which a pause uses one.
Other 429s in a long fault run had a cause elsewhere: each read of a job searched every refusal and stop in the event log for its own. Blocks of events now index refusals by job.

**Cost.** A read that would have waited over 2 s behind its route gets 429. The client then tries each server, waits for `Retry-After`, and gives up after 10 s.

**Left.** Places are shared by all tokens of a kind, so one reader's flood of a route gets other readers of that route 429s too.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
