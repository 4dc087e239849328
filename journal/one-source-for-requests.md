# One source counts a task's requests

## The problem

[The earlier design](request-record.md) matched each span with an exchange at the port by nearness in time, and repaired the result with credits, debts and votes.
Model testers found 27 bugs in it and in the port's verdicts. Their fixes traded false good for false bad, and three were undone. Two causes were behind them all:
a guess at which span was whose, and one duration and one verdict for a request whose time was not known.

## What was built

**One source.** The port counts wherever something listens and its requests can be told apart. Spans count for shared or filtered TLS, without packets, without a port, and under `measure = "spans"`.
Each moment belongs to one source, so a late span cannot count again, and the second of a switch is not covered. The other series is compared by totals: failures, surplus spans, and unreadable answers that lack spans.

**Bounds.** An exchange has a least and a greatest duration. A target that lies between them does not judge it, so a tally's `judged` may be below its sketch's count, and no stored type changed.

A third source, such as callers' figures from routers, would be one more series that is compared by totals. `Records::uncounted` and the doubts are where it would enter.

| Option | Outcome |
|---|---|
| Choosing the source by volume | Rejected before: it counts twice at each switch |
| Spans count until the port has had a request | Not built. After a restart the exporter's backlog comes first, and would count twice. Whether anything listens is known at once |
| No automatic switch, so that gRPC over TLS needs `measure` for any figure | Not built. An upgraded job would lose its figures and its rollouts, and not just `holding` |
| Leaving requests that are unknown for a target out of the sketch, as before | One late request among a thousand unknown ones then reads as 100% late. They are in the count, so `broken` goes by the lower figure |
| Raising a second's failures after it has been sent | Not built. A delta would have more errors than requests, which every reader rejects. Exchanges wait for the spans of their time, 600 ms at most, and a later failure is recorded with a later request |
| A queue of requests that spans use up, to find unreadable answers with no span | On paper the oldest are always used first, so 2% of shed requests show only after 50 times the patience. The two counts are compared at one moment instead: a span starts before its request is answered |
| Treating a path that fits an excluded route as unknown | Not built. A slow route that is excluded by its template would stay `unmeasured`. A blank now matches any part of a path, and spans that disagree are a surplus |

## Wrong guesses

The property test plays random requests, with two targets, from packets to records. It failed five times before it passed.

| Guess | What showed it | Change |
|---|---|---|
| The pause before a packet that shuts the window is the reader's. This rule was older | A pause of 400 ms by the service read as 1 ms | Only if less than a full packet filled the window. Otherwise it is doubt |
| A failed span that is longer than the target is one of the port's late requests | A slow reader's time is in the span, and not at the port | Any overlap but a status that the port has read is unread |
| A request is either unsure or unread | One was unsure for the tight target, and an unseen error passed the loose one | It is unknown for both |
| A port reads errors if few of its answers are unreadable | One of two was | None may have been, lately |
| Requests from before the first span need not be compared | Their spans then stood for later requests that were shed | All are compared |

## What it gave and cost

`join/` had 1,635 lines, and `meter/` has about 1,160. That is less of a cut than was hoped: comparing totals still takes three small ledgers.

| Check | Before | After |
|---|---|---|
| The 20 scripts of open bugs | All were expected to fail | 15 pass. Three demanded the lost behaviour, and pass with the new lines or checks. Two demand what cannot be known, and read unknown |
| The matrix, 110 cases | 98 agree | 97 agree. A stalled gRPC service over TLS has no spans, so it is `at_risk` for 10 s, until the port takes over and it is `broken`. Its spans then came after all, and it counted 704 of 611 |

We expected gRPC over TLS to disagree when it queues too. It did not, as that server's spans include its queue.

A receiving thread's wait is known only as a total for each tick. On a machine with a load of 40 on 32 cores, the longest was 0.02 ms in the median tick, 0.6 ms in one of ten and 4 ms in one of a hundred.
So a target of a few milliseconds may be `unmeasured` on a host that is as busy. The wait is kept out of the histograms, where it would have raised every remote client's p99.

The kernel announces every closed TCP socket of the namespace while an agent subscribes. For 20,000 loopback connections, its worker took 4 to 5 µs for each, beside 50 to 60 µs for the connection itself.
Other work made the runs without a subscriber too noisy to subtract. The agent's own CPU was not measured again.

## Agreement with a client

This test compares Tailbound's counts with those of an open-loop client:

```sh
cargo test -p tailbound --features peers --test peers whole_matrix -- --ignored --nocapture
```

It runs unchanged servers, with and without TLS: gunicorn, Node.js, a JVM, Go over HTTP/1.1 and gRPC, nginx, Redis, memcached and PostgreSQL. Each server is healthy, failing, queueing, stalled and overloaded for 12 s.
A case agrees if Tailbound's share of late or failed requests is within 0.2 percentage points, or a fifth, of the client's. The table is from one run of a debug build on three cores of a busy machine.

| Traffic | Cases | Agree | Tailbound says that it cannot know | `holding` 5 s into a breach |
|---|--:|--:|--:|--:|
| Without TLS | 55 | 55 | 0 | 0 |
| TLS with spans | 10 | 9 | 1 | 0 |
| TLS without spans | 45 | 33 | 12 | 0 |

Of the thirteen cases that Tailbound cannot judge, nine are errors inside TLS, and four are gRPC over TLS. The last column is a weak test, since most servers were still on `probation` at the test's low rate.

## What it costs

`cargo bench -p tailbound --bench requests` sends 100,000 HTTP requests a second through three stacked devices, beside 400,000 idle sockets. These are the
median and range of three runs of [the second release](../docs/performance.md#the-measured-build) on each of two AMD EPYC virtual machines. Each run counted all of its million requests.

| Machine | The agent, in cores | The kernel, in the service's own time | Both | The agent's memory |
|---|---|---|---|---|
| 32 cores, lightly used | 0.14 (0.13-0.15) | 0.32 (0.21-0.38) | 0.47 (0.35-0.51) | 86-92 MiB |
| 8 slower cores | 0.20 (0.19-0.22) | 0.35 (0.34-0.57) | 0.55 (0.53-0.79) | 84-86 MiB |
