# Sharing a proxy's places and memory

Covers SGS-1 to SGS-4, and a killed gateway's sockets.

## The problem

All jobs and clients drew on one pool of places. A model tester closed a gateway to a guaranteed job with one hung best-effort job, with 41 HTTP/2 connections of silent uploads,
and with uploads of a byte a second. 3,000 clients that stopped reading cost about 400 KiB each, and got a gateway with 1 GiB killed.

## Places

| Option | Verdict |
|---|---|
| A fixed limit for each client | A load balancer's address is one client. Any limit that suits it suits an attacker |
| Equal shares for each job | A gateway with 100 jobs would refuse its one busy job at 1% |
| When full, end a request of the largest holder | Uses every place, but ends honest WebSockets, and requests that a replica has seen |
| Floors, and a pool of which each borrower leaves a part free | Chosen. It refuses only requests that nobody has seen, and needs no clock. A lone job gets 94% of the places, or 88% through one address |

The pool's rule is the dynamic threshold of switch buffers. By itself it fails to a few hung jobs in a row, each of which takes most of what is left. Hence the floors.
A stalled request still makes way, since a hostile client and an honest one may share an address.

Two wrong guesses:

- I first let a client borrow more than a job, so that a load balancer could reach a second job. A test then had one client fill a job, and shrink that job's share by filling others, which left its other clients nothing.
  Now a client's limit is below a job's, and its places in the job that it asks for count twice.
- The reserve was a quarter in floors and a quarter of the pool. One guaranteed job then held a best-effort one to 3,418 of 6,666 places. With eighths it gets about 4,500.

## Memory

An answer's size is not known when its request is admitted, and to cut slow readers off would end honest downloads. So a place comes with small buffers, and 256 requests may have large ones.
The peak resident size of a gateway with 6,666 places, before clients that never read:

| | Clients | With a place | MiB |
|---|--:|--:|--:|
| Before | 3,000 | 3,000 | Killed at 1,024 |
| Reads of 8 kB | 3,000 | 3,000 | 397 |
| The same | 9,000 | About 3,400 | 677 |
| Also no more than 8 kB unwritten | 9,000 | About 4,500 | 513 |
| Reads of 8 kB, over HTTP/2 | 9,000 streams | About 3,400 | 607 |
| Also no more than 8 kB unwritten | 9,000 streams | About 4,500 | 385 |

HTTP/2 gives every stream of a connection the same first window, and a window cannot be taken back. A window of 64 KiB would hold an upload to 1.3 MB/s at a round trip of 50 ms.
So it stays at 256 KiB, what really waits is measured, and a stream that fills its window beyond its share is reset.

**Not bounded by shares:** the kernel's receive buffers, and what `h2` keeps for a connection's tiny frames, which has a limit for each connection.
A gateway on one CPU still answers others late while it takes thousands of connections a second.

## A killed gateway

A router's holder is its worker's parent. A gateway must stay the process that its supervisor started, so its holders are children, which hand the sockets to the next gateway.
At 950 requests a second, a kill and a restart 1 s later failed 945 requests. It now fails 4, and about 1,000 are late.
The holders give up after 5 s, since a dead gateway that accepts connections keeps a load balancer from trying another.

## Cost

These figures are for this change and [that for direct calls](proxied-and-direct-calls.md) together, in test builds on a busy machine, under wrk over HTTP/1.1. Runs in turn varied by a factor of two,
so the old and the new program then ran at the same time on one CPU. HTTP/2 and TLS were not timed.

| Requests for a second of CPU | Before | After | Change |
|---|--:|--:|--:|
| Gateway, small answers | 18,951, 13,675, 12,802 | 17,897, 12,779, 11,880 | 6 to 7% fewer |
| Router, small answers | 24,630, 16,894, 15,864 | 23,573, 16,028, 15,160 | 4 to 5% fewer |
| Gateway, 1 MB | 1,669, 1,463, 1,841 | 1,498, 1,501, 2,057 | Within the noise |
| Router, 1 MB | 1,605, 2,015, 2,001 | 1,594, 1,969, 1,964 | 1 to 2% fewer |

With 64 connections, each process is 4 to 6 MiB larger.
