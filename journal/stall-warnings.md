# Warning quiet callers of a stall

## The problem

A caller learns of a stall only by sending a request into it. With 200 callers each loses one, which is all the traffic that the replica would have had.
With nothing idempotent, the caller-only choice had 1.8% late requests where HAProxy's `leastconn` had 2.3%.

## Options

| Option | Verdict |
|---|---|
| The replica's host polls its sockets for unread bytes | Not built. It misses a program that reads and does not answer, and a host that stalls as a whole |
| Ask the host before each request | Not built. It adds a round trip to every request |
| The host sends each caller a heartbeat | Not built. At 10 ms and 200 callers, that is 20,000 datagrams a second from every host |
| Callers report overdue requests to the replica's own host, which warns the others | Built. It fails when the whole host stalls |
| **The same, through the next replica's host** | Kept. It sends nothing in calm times, and sees any stall that callers do |

Late requests, from `tailbound-proxies stalls --services go --idempotent false --seed 5 --seconds 8 --rounds 2` on 16 CPUs of a quiet machine. Half of the stalls stop the host's router too.

| Callers | Caller only | The replica's own host | The next host |
|---|--:|--:|--:|
| 16 | 0.83%, 0.93% | 0.66%, 0.54% | 0.39%, 0.38% |
| 200 | 2.41%, 2.86% | 1.59%, 1.51% | 0.41%, 0.46% |

Each of the other two is one line away, in `Lookout::update`: give no replica a witness, or pick the witness on the same host.

What is left is the traffic of the first half target of each stall, before any request is overdue.

## What is a stall

Two overdue requests would be too low a bar for a service with a slow route, which always has several. So the witness tracks the third quartile of their number, and warns at
three Poisson deviations above it. My first version left out only the time under a warning. A dead host then taught the witness, in the gaps between warnings, that overdue requests
are usual, and the warnings stopped after 6 s. Now all the time until the next answer is left out.

A hedged attempt makes no complaint. It is cancelled within milliseconds, and so could not say when the stall ends.

## Hedges in overload

Each router began with 100 hedges saved, so 200 quiet callers held 20,000. In one run with all those routers on one CPU, 49% of requests were late. A router now saves half a second's requests, from 5 to 100.

Hedging at the p90 once that had passed half the target could never be on time. It also could not rescue a request at a dead host while the other replicas were late: 74 idempotent requests failed in one run.
Now such a service hedges at four times its p90, to a replica that is four times as fast as the wait so far. The same run then had no failure.

That still left hedges at the start and end of each burst, while the p90 was under half the target and some replica's fading average looked fast. They were 3% of all requests.
From `overload --services go --callers 16 --seconds 4 --seed 3`, on 10 CPUs of a busy machine:

| Rule | Timely answers | Extra requests |
|---|--:|--:|
| Never hedge | 7,233; 6,190; 6,557 | 0 |
| As it was | 5,525; 5,732; 5,737 | 2.9 to 3.4% |
| **No hedge while three of the last five answers took over a quarter of the wait, and over the p90 of calm times** | 6,973; 7,257; 6,324 | 0.2 to 0.3% |

Judging each replica more strictly, by the time left until the target, only halved the extra requests. A quiet caller's view of one replica is too old; its last five answers from all of them are not.
A hedge that is refused is now asked for again after a third of the wait so far, so that one hiccup does not make it late. That was not measured by itself.

## Earlier warnings, and false ones

A request that cannot be hedged need not wait half the target to be reported. Late requests, from `stalls --services go --callers 16 --idempotent false --seconds 6 --seed 3`, where HAProxy had 0.92%, 0.35% and 1.13%:

| Overdue after | Late |
|---|--:|
| Half the target | 0.32%, 0.14%, 0.44% |
| Four times the p90 | 0.36%, 0.13%, 0.37% |
| **Twice the p90** | 0.35%, 0.05%, 0.29% |

With 200 callers and a host cut off, that alone left four or five bad seconds in most runs. Late requests by tenths of a second showed two patterns. In some runs everything was slower, which I put down to false alarms: each wakes 200 routers twice.
In others no warning came for half a second, probably because a slow start had left every quiet router with a high p90.
So a witness now wants one more overdue request for each 256 callers that it has lately told of false alarms, and the p90 is at most the slowest of the last 16 answers.
Together they took the bad seconds from 4, 4 and 0 to 1, 0 and 1. They were not measured apart.
