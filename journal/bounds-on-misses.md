# The least and the most misses

Bugs: KEPT-1, WEB-25, XCA-2, GFI-3, STR-6, PRO-2, WEB-1, the verdicts of SGS-1 and SGS-3, and CON-5, CLT-3, CL5-2, TF-1 and TF-7.

## The problem

Model testers found `kept` while 137 of 1,222 requests failed behind a dead agent, and `holding` for 20 s behind a dead gateway. The report judged the requests that it had counted, and
eight qualified verdicts, such as `kept where measured`, hinted at the rest. The API said `kept: true` for two of them. The live state knew of a proxy only by the misses that it reported.

## The design

`sketch/src/bounds.rs` gives the least and the most misses from what the hosts and the callers saw. The report, `status`, the dashboard and the metrics show its result, and so does the live
state, for the callers and on each host (`requests/src/meter/doubts.rs`). Each proxy names itself and its jobs in its report every second, so that silence differs from idleness.

## How many requests came in a gap

No system can know. Two runs that differ only in the traffic of an unmeasured second leave the same record, so any finite bound is an assumption. These options were worked out, and only the last was built:

| Assumed rate | A gap of 7 s, under p99 | Why not |
|---|---|---|
| None, so any gap is unknown | Every month with an agent's restart is unknown | Useless |
| The promised rate | A service with 0.1 requests a second and a promise of 1,000 has 7,000 possible misses, and 2,600 allowed in a month | Quiet services are never kept |
| The period's mean | Under steady traffic the clients' count is above the bound half of the time. A service that is idle for three quarters of the period is four times too low | Not a bound |
| Twice the mean of the seconds that had requests | Kept over 24 minutes or more | A burst of over twice that, inside the gap, is beyond the bound |

## Misses that both sides may have seen

The larger of the hosts' and the callers' misses is the least. Taking it for the most too let each side spend a whole budget (XCA-2). The plain sum would leave every routed service unknown that spends over half of its budget.
So the hosts' misses are added only up to the number of requests that the callers did not judge. That settles late answers. It does not settle failures: a proxy's count does not say whether a failed call reached a host.

Letting the callers' counts stand in for a dead agent's was rejected. It needs the share of the traffic that passes no proxy, and the gap hides that.

## What went wrong first

- A router that lost its last caller just stopped reporting. When the next batch job's caller landed on that host, the router was called silent for a second. Its last report now says that it serves no job.
- Each side's gap was filled at that side's own rate. A gateway that was dead throughout had no rate, so direct traffic alone made the promise kept. Both sides now use the higher rate.

## Measured

Single runs of a debug build, on four shared CPUs:

| Fault | The client's misses | The bounds | Shown in `status` |
|---|--:|--:|--:|
| None, through a deploy | 0 of 1,725 | 0 to 0 | |
| One of two agents dead for 7 s, while its replica failed every request | 135 of 1,208 | 0 to 303 | Not timed |
| The only gateway paused for 4 s | 2 of 2,066 | 0 to 424 | 2.2 s |
| The same gateway then killed for 10 s | 425 of 2,491 | 0 to 1,018 | 1.9 s |

## Costs

- A short period with any gap is `unknown`. That includes a service's first minutes, if its first second was not covered.
- A routed service whose failures use between half and all of its budget is `unknown`.
- One faulty calling host now makes a promise `at_risk`. Before, its clients' misses were dropped.
- A gateway that is retired beside another keeps its jobs `at_risk` for 5 minutes. Nothing tells a retirement from a death.
- Each proxy sends its name and its jobs' numbers every second, and judging a job looks up each of its proxies.
- On a connection that is older than the agent, a PostgreSQL timeout that coincides with any cancel is unknown, and so is a gRPC timeout within the target.

## What no host can settle

A request is good or missed only if one source saw all of it. Each row has two cases that give a host the same input, so no rule can be right for both.

| Bug | The two cases | What is counted |
|---|---|---|
| LIM-3 | In an unknown protocol, a reply that pauses and one that has ended before the service's next message | Unknown. Only the quantiles take the shorter time |
| LIM-4 | After a gap, a client with one request in flight and one with several, if each sends one for each reply | The watch before the gap tells them apart, and a pipeline that never ran empty is unknown until it rests. A client that changes within the gap is timed to the next reply. Calling every old connection unknown would leave every busy pool unmeasured |
| FIG-21 | A gRPC client that waits for an answer and one that pauses, before each cancels | A second message shows that it did not wait, and the call is unknown. After only one it is a failure, which is never falsely good, and lets a hung service be `broken` |
| FIG-23 | On an old connection of an unknown protocol, a request that hangs and a message that needs no answer | Unknown |
| RFG-2 | A service that writes full packets slowly and a narrow link, while acknowledgements keep coming | A packet that is not full shows that TCP ran dry, and the rest of that burst is unknown. A corked socket sends none, and gets the link's excuse. Calling all unknown would leave a file server unmeasured for its slow clients |
| USE-1 | A SERVER span whose missing parent is a request, and one whose parent is the program's whole run | It counts at once until the task has been seen to nest spans. That adds a few good requests, and hides no miss |
| UCL-1 | The span of a hedge and that of a first copy, since a span has no headers | Both, which can only add misses. Marking the trace context would change what the service and its callees see |
| K9 | A packet that waited for the kernel and one that came later, where the kernel's threads are hidden | From the kernel's stamp |
| CON-10, RFI-2 | A connection or refusal at a redirected port and one at another program's, if the kernel shows no record of it | Nothing. A task with no other requests is `unmeasured` |
| STR-7 | A request that was lost on its way and one that was never sent | Nothing, unless a proxy sent it. Lost replies make the host sick |

The matching in `requests/src/meter/failures.rs` stays. It pairs no requests: it records the larger of two sources' totals, and leaves the rest of their sum unknown.
Without it a service under TLS could never be `broken` or rolled back by the errors in its spans, and each error of a plain one would be a miss and an unknown request at once.

## Clients that read only the status

Hosts once counted 769 of a client's 790 requests to Python's `http.server`. That server writes headers and body separately, and a client that closes in between was taken for one that gave up.
This also hid errors: a 500 whose body came after the close counted for nothing. Such a request now counts if its status was an error, or if its whole reply left in time.

## What another model found

It tried the mechanism on real processes. The first two are fixed, and the last is open.

- **A gateway that is off the network vouched for its seconds afterwards.** Its link was down for 7 s, and 203 of 591 requests failed. Meanwhile the promise was `at_risk` and `unknown`. Then the gateway delivered those seconds as idle and covered, and `report` said `kept` with no misses.
  A gateway now does not vouch for a second in which it had neither a relay nor a request. So an idle gateway lowers the callers' coverage while its relays are down.
- **A report flickered to `unknown` in a deploy.** A task that has had no request vouches for a second 3.3 s after its end, and a report could end 3.0 s ago. It now ends a second earlier.
- **A flood makes requests late unseen.** Under slow uploads, up to 19% of a second's requests were late while the promise was `kept`. The accept queue is suspected, and was not traced.
