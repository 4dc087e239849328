# What a silent replica or proxy counts for

## The problem

Model testers got a false `kept` or `holding` from 0.6.0 in seven ways, each with one ordinary fault. There were two causes.

- **Nobody knew that a source was missing.** A server learned a job's proxies from their reports, and forgot a gateway after 5 minutes ([XR-3](bugs/XR-3.md), [XR-4](bugs/XR-4.md), [XL-8](bugs/XL-8.md)). An unreachable second needed a leader that was awake to mark it ([XC-10](bugs/XC-10.md)).
- **A missing source counted for an equal share of the mean** ([XL-10](bugs/XL-10.md), [XC-12](bugs/XC-12.md), [UNL-1](bugs/UNL-1.md)).

## Who should have reported

The ledger now says. A gateway has a life, which the leader begins when it first hears it, and serves every route. A router serves the jobs that its host's tasks call.

The hard part is when a gateway's life ends.

| It ends | Judgement |
|---|---|
| After 5 minutes of silence, as in 0.6.0 | Clients with two DNS records go on failing, and the promise is `holding` |
| At `revoke`, with enrolment as its start | It needs no new command in the log. But every gateway that was ever switched off without `revoke` would put all promises at risk after the upgrade |
| At SIGTERM | A restart under traffic is XL-8: 504 of 3,450 requests were refused |
| **At `revoke`, or at SIGTERM if its clients had left it and another gateway is up** | Chosen. The gateway knows its own traffic |

Its clients have left it if no request has come for twice the longest pause among its last 16 busy seconds. Steady traffic gives about 2 s, and a request a minute gives 2 minutes. That is an inference: clients that send one long burst and then pause are taken to have left.

A replica on a lost host lowers coverage until `host forget`. I tried ending its life once another replica was ready in its place, if the job's proxies carried as many requests as its replicas counted. That guessed from what was not seen: 240 of 360 requests, from clients that kept the old address, failed under `kept` ([ZV-2](bugs/ZV-2.md)). The rule is deleted.

## What it may have missed

| A silent source counts for | Judgement |
|---|---|
| An equal share of the mean | It was 2 to 3 times too low in the testers' cases |
| The whole service | It is a bound. But one of a thousand replicas then costs as much as all, and a large service always has one that is silent |
| Its own last traffic | It is the tightest. Relays merge the counts, so every host would have to send a rate for each job, and the leader keep them in the books, which were already the history's limit at 20,000 hosts. A source that has never reported the job still needs another rule. Not built |
| **The busiest source near the gap** | Chosen. It is one number in a cell, which merges by maximum. A cell without it, from an older host or relay, counts as one source, which is safe |

The query weighs each gap (`history/src/gaps.rs`). If a period begins within a gap, the query reads back to where that gap began, since the busiest source may be the silent one.

**The cost** is that a quiet router's silence counts for as much as the gateway's beside it. Rollups of 0.6.0 do not say how their traffic was spread, so each gap in them counts for the whole service.

## Wrong guesses

- That the busiest second near a gap is a bound by itself. The seeded test failed on it: in seed 17, a report of one second within an outage at a peak had at most 1,579 misses, and the clients had 1,593. Hence the factor of 1.5.
- That the number of tasks says how much was heard. A service that samples a tenth of its spans reports every task, and hides nine times its count. The peak has the measured share instead.
