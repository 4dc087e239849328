# A health record for each host

## The problem

A model tester found three faults that Tailbound did not act on. A host whose link was down for 8 s in every 12 kept its replicas, and all 20 plans for a new promise chose it (STR-6).
One that lost a tenth of its packets looked perfect (STR-7). A service's only replica stayed on a host that Tailbound itself had called slow (STR-8).
Each service judged its own replicas, and nothing remembered anything about a host.

## The design

Each digest adds its host to a set of suspects, or takes it out. Twice a second the leader reviews up to 256 suspects and 256 hosts with records, so a healthy fleet costs nothing.
A verdict goes into the ledger. Every symptom needs a comparison with other hosts, because a relay, a client or a dependency can show the same thing on all of them.

## Lost packets

| Source | Why or why not |
|---|---|
| Routers' reports alone | Used, but clients behind another load balancer send none |
| The host's total of retransmissions | Not built. A healthy host that calls the lossy one retransmits too, and one bad client would blame its server |
| Retransmissions on accepted connections, by client | Chosen. The agent already listed those connections every 2 s, so it costs no system call |

I expected loss towards the host to be invisible there. It is not: a lost request carries the acknowledgement of the last reply, so that reply is sent again.
With 10% of inbound packets dropped, the first reading was 2% sent again; with 10% each way, 11%.

**Wrong at first:** the host was marked after 3.5 s. The figure covers 4 s, so one short burst would have moved every replica. It now takes 8 s of findings.

## Flapping

A paused agent leaves the same gap as a cut link, but its tasks go on serving, and a pause must replace no task. So digests are numbered: a host that was cut off went on measuring.

**Wrong at first:** I compared the gap with the numbers of the digests on its two sides. A digest is dated by the last beacon that its host heard, and those made during a cut can arrive after it with old dates.
On real processes one outage was missed, and the move came after 33 s. In the simulator all 25 flapping seeds failed. The rule now follows the date minus the number, which only a pause raises.

## Batch work

The host's controller freezes batch work when a service is late, but it cannot see lateness that only callers have, or lost packets. So the leader orders a freeze of 10 s, and needs the digest to confirm it.
If batch work is the cause, the freeze repeats for as long as the harm does. That is crude, and evicting the batch work might be better.

## Clearing

An empty host gives no evidence of its speed. Clearing it on a timer would send the next promise straight there, since it is the emptiest.
So it stays on probation, is chosen only when spreading or room calls for it, and is then marked again on one replica's evidence.

## The thresholds

| Symptom | The host is blamed when | And only if |
|---|---|---|
| Flapping | It was cut off for 3 s or more twice in 45 s, or three times in 3 minutes | Over two thirds of the other hosts kept reporting. A paused or restarted agent does not count. Whenever the leader has briefly heard no host at all, it counts afresh from 10 s later |
| Lost packets | For about 8 s it has retransmitted 1% of its services' packets, to most of their clients on other machines | Those services' other hosts lose far fewer. A sole client, such as a load balancer, must be seen to reach those hosts without loss |
| Slow | At least two of its replicas, and a third of those with traffic, have been over target for about 10 s | One of those services meets its target on other hosts, and neither crowding nor traffic explains the difference |
| Unreachable | For about 8 s, at least two routers get failures or late answers from a third of its replicas | Routers get good answers from those services' other replicas |

After a minute with no symptom, the host is *on probation*: it may take replicas again, but other hosts are preferred. Each relapse doubles that wait, up to an hour.
Probation ends once the host shows that the symptom is gone, for example when a replica meets its target there for 30 s.
An empty host can show that only for flapping, so it may stay on probation for a long time.

A replica moves at most every 5 minutes if it has never met its target, or if stalls keep it in breach for a minute.
