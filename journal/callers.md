# Judging a promise by its callers

## The problem

On 12 VMs `report` showed 0.03 to 0.05% late requests, where clients had 0.20 to 0.66%. A host also sees nothing of the requests that a dead host or a broken path loses.

None of the costs below was measured at scale. They are arithmetic for 50,000 hosts that each call 20 services.

## Two lanes

History needs exact counts and can wait. Withdrawing an endpoint needs news within a second, and can do without a lost message. So sketches go into the host's
deltas, and a small report of who reaches what goes on the urgent lane.

| Where the sketches go | Verdict |
|---|---|
| A third series in the job's own cell | Coverage would need a second set of rosters, debts and gaps |
| **A cell of their own, under the job's number with one more bit** | A router is one more task of that number. Counting once, coverage, copies and rollups needed no change. It costs 9 bytes in the roster for each called job |

Listing every replica would be 16 million entries a second. A host lists those that fail, those on silent hosts, and 16 others; a relay passes on 512 of the others at a time.
My first plan listed every replica with a late answer. With the healthy ones only sampled, that would have made each look many times as late as it is.
Services are never sampled, since the healthy requests are the denominator.

Callers are named, eight for each outcome, and not just counted. Counts cannot be added over seconds: one caller that fails twice would be "several".

## What is unanswered

The balancer's own measure of a stall takes a lone long poll for one. That is harmless in a choice of replica, and wrong as evidence against a host.
So a request that was sent is overdue only against a target, and one that has no connection yet is overdue for any job.

On a local cluster (debug build, three calling hosts at 100 requests a second each), a replica was paused three times. The server had two callers' word after 0.81 to 0.99 s.
Hedges kept all 3,861 requests within the target, and the hosts counted the same 3,861, with none failed or unknown. So a cancelled hedge needed no change at the port.

## One sick caller

A vote by callers lets an idle one outvote a gateway with all the traffic. Always dropping the worst caller drops that gateway too.
The rule asks whether the others would have seen at least five misses, and four times what they did see, had they fared like the worst.
A second's cell keeps its worst caller's counts, which merge by maximum, so the history can apply the same rule.

## Only jobs that have callers

At first callers' word on one replica decided for every endpoint of its silent host. But a host whose agent and router are both paused still serves clients that
dial it directly. Their jobs now keep the older rule.
