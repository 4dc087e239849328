# One record for each request

The joining of exchanges and spans that this page describes has been [replaced](one-source-for-requests.md).

## The problem

Spans were the figure, and [times from the port](request-timing.md) only a side channel into the promise's state. So gunicorn showed
a p99 of 11 ms where its client saw 45, an overload in which 97% failed counted every request as good, 429s improved a promise, and nginx could not be
measured at all. The port was trusted only where a span vouched for each exchange, which fails in just those cases.

## Reading payload

| Option | Outcome |
|---|---|
| Headers only, as before | Cannot see a status, a path, or which HTTP/2 reply is whose |
| **The first 2 KiB of each packet, and all of it at ports whose protocol turns out to need that** | Chosen (2251722). The agent now sees what clients send, which the docs say |
| Probes on TLS libraries, as Grafana Beyla has | Not built. They differ for OpenSSL, Go and the JVM, and need eBPF |

A connection may be older than the agent, so each protocol is recognised from any request. That is why HPACK is decoded by hand: a full decoder gives up at
the first reference to an entry that it missed, and ours passes over those.

## Joining exchanges and spans

We first planned modes: port, spans, or both, chosen by which had more. On paper that counts twice whenever it switches, and it switches
when spans lag or their clock drifts: after traffic stops, spans 12 s behind go on arriving with no exchanges beside them.

What was built has no modes. Every exchange is a record and leaves a credit. A span that finds its exchange takes the credit back, and one that finds none
spends a credit, or is a record if there is none. In the model (`crates/core/requests/tests/records/join.rs`) the count is exact at 20 to 8,000 requests a second, with
spans that are prompt, 7 s late, 12 s or 30 ms behind, sampled at a tenth, or absent.

| Wrong guess | What showed it | Change |
|---|---|---|
| Preferring short exchanges would keep long polls from taking other requests' spans | In the model, the slow exchanges that were wrongly counted rose from 8% to 39% | Prefer a kind of path that has been left out before. Without paths, under TLS, 8% remain |
| One record could serve both the controller and the sketches | An overdue request must count at once, but its length and outcome come later | The controller gets it when overdue, and the sketch when it ends |
| Every overdue request should be told of again while the task is stuck | A stalled gRPC server was `over_rate`, and another replica showed 6,012 requests a second for 1,000 | Four reminders, and only while nothing new comes (bcba48a) |
| A reply's clock can stop after 32 KiB, to spare slow readers | Reasoning about nginx, which compresses a large file as it sends it | It stops only at a pause that ends with the client's acknowledgement (ff41ebd). nginx was then 100% late on both sides |
| A connection that is opened again replaces the old one | In an overload 20,713 of 21,531 requests were counted. Clients that give up on connecting say nothing, and reuse their ports | The old attempt fails first (ff41ebd). The overload was not run again |
| A login inside TLS is near enough a request | Overloaded PostgreSQL: 54% missed where the client saw 98%, as "too many clients" looked like an answer | A first reply of an error's size fails (4023b8b) |

## TLS without spans

Errors cannot be seen. At first such a promise could be `holding`, with a note, and a new, small, common size of reply raised a doubt. In the matrix that kept all eight servers
that began to fail out of `holding`. But one that failed from its start was `holding` for good, and its report said `kept`.

| Option | Outcome |
|---|---|
| Trust replies that are large, or vary in size | Not built. An error page can be either, so it would only make the wrong answer rarer |
| Probe the TLS library | Not built, as above. Go and the JVM would still need an answer |
| Treat the task as blind, like one whose packets are lost | Not built. Its times are right, and blindness closes its host to other services |
| **A doubt of its own, and a count of unread answers in the history** | Chosen (13c693c). The state is `unmeasured` while it is on time |

**A wrong guess:** that without `holding` its rollouts would stop. They go by its tail and its error budget, never by the state.
The price is that a healthy TLS service with no spans is never shown as `holding`, and keeps a ticket open under the example alerts.

Looking for relatives found more ways to a wrong state. All were found by reading, and each has a test.

| Case | Was | Is |
|---|---|---|
| Such a service sheds an overload | `over_rate`, which says that the promised rate is served | Its own state, with the traffic in the reason |
| Under 5% of the answers cannot be read or have no span, where 1% may fail | `holding` | Doubted from the promise's own allowance |
| An answer makes no sense in the protocol that its request suggested | Counted as read | Unread (fffa035) |
| The task has spans, and listens only on a port that nobody declared | `holding` by its spans, with a note | Timed at that port (e4db21a) |
| A lost host's replica is still published | Left out of the state | `at_risk` until it is replaced (fffa035) |

The stricter rule would have left some plain traffic unmeasured, so that is now read: inline Redis commands, memcached's binary protocol, any HTTP method, and the status on an HTTP/2
connection that is older than the agent. One relative remains: gRPC over TLS that refuses calls before their spans begin. The port cannot count calls on such a connection.

TLS 1.3's session tickets come after the first request and look like its reply, which would hide a queue from any client that opens a connection for each waiting request. Their lengths are learned for each port.

## Requests that nobody sent

On one machine the matrix counted a few requests too many, one of them failed, in a healthy server. A capture showed no stranger. That machine's ephemeral ports overlapped the tasks', so an outgoing connection could leave
from a declared port that nothing listened on, and its replies looked like requests. Such a connection is now known by its handshake (1684227). No healthy server had a failure in the next run.

## Across a restart of the agent

The fault check saw 333 requests in a second in which 215 were sent. An agent counts at the port until it stops, and the exporter gives those requests' spans to the next one, which took them
for requests that nobody had watched. Closing the receiver and the port at one instant would not do, as an exporter may be seconds behind, nor help after a crash. So each agent writes down until when
it has counted, just before it sends a window and as it stops (0f8bf07).

| Four restarts under about 6,000 requests, one run each | Before | After |
|---|--:|--:|
| SIGTERM, spans exported every 0.1 s; every 2 s | +286; +863 | 0; +2 |
| SIGKILL, every 2 s: the most that a second was over | +196, and +23 at a coverage of 1 | 0 |

The model of three agents in a row then found a second fault. The backlog outnumbered the new agent's first exchanges, so it took the task for one that is timed by its spans, and put 70 requests
in the wrong second. Spans from a gap no longer count towards that.

## The packet ring against eBPF

100,000 requests a second through three stacked devices, beside 400,000 sockets, on an idle 32-core machine. That machine's kernel has no bond or VLAN, so a bridge and a macvlan with the link's
own address stand in for them. The eBPF timer (2e9b57d, `crates/tailbound/benches/requests/ebpf.rs`) is two hand-assembled programs on the service's cgroup, which keep two totals and read no protocol. So it
is a floor on what eBPF would cost. Beyla itself was not run. Every run of both counted every request.

| Cores, in three runs | The kernel's extra | The agent | Memory |
|---|---|---|---|
| eBPF | -0.03, 0.20, 0.01 | | |
| Ring, each packet copied once | 0.13, 0.42, 0.28 | 0.19, 0.18, 0.17 | 91 MiB |
| Ring, five copies of six left (bcba48a) | not comparable | 0.30, 0.23, 0.26 | 206 MiB |

eBPF is plainly cheaper. The ring was chosen all the same: HPACK, pipelines and TLS records need a parser that would have to run in user space anyway, so eBPF would have to copy the same bytes out. A cgroup's programs
also miss refusals and the wait for the link, and there is no compiler for them in the build.

The first version of the benchmark had a thread for each connection. Waking those took over four cores and varied by one, and the ring's extra read 1.5, 0.03 and 1.7. Part of that may be the task's cgroups, which the
untimed run lacked; we did not separate the two. One thread now plays both ends. The kernel's extra is still a difference between two figures of about 1.8 cores.

Three things changed between the ring's rows together, so their gains are not known apart: leaving out devices that repeat a packet, sizing the ring more finely, and touching a block in order before following its chain of packets.

| The whole agent, three runs each | Before (a6806c9) | After (edd7846) |
|---|---|---|
| 15 services, 10,000 replies of 8 kB a second | 4.8, 5.1 and 7.9% of a core; 51 MiB | 7.2, 8.0 and 8.6%; 61 MiB |
| 100 tasks, 200,000 spans a second | 11 to 15%; 60 to 70 MiB | 14 to 18%; 68 to 77 MiB |

The first rose by 56% in the median, where we had allowed half. The third run before had 27 s of stolen CPU time. A profile of the same load on a later build showed where the rest went:

| Cause | Its share of the agent | Change (7bf5570, e4db21a) |
|---|--:|---|
| A span that ends before its answer leaves passed over up to 256 claimed exchanges before it looked ahead | 13% | Search outwards from its end |
| Sockets and run queues were still sampled ten times a second, and ignored for a task that is timed at its ports | About 10%, with the listing | Sample only the others, or behind a full link |
| The tap's thread woke for every block of the ring | 8% | It rests for 40 ms, unless whole packets are copied |

On an 8-core virtual machine, in one run each, the agent went from 9.5 to 6.5% of a core, where a6806c9 took 6.1%. The control thread fell from 3.9 to 2.4, the tap's from 2.7 to 1.1, and the listings from 0.16 to 0.04.
With two services at 600 requests a second and two batch jobs, it went from 2.45 to 2.06%, against 1.67. What is left has no peak: the receiver's share is mostly the kernel's work for each export.

At 100,000 requests a second f18a4a8 took 0.47 cores on the first machine and 0.55 on a slower one, so the aim of half a core holds on one. Two thirds of that is the kernel's: in a profile, 13% of the load's time was
`tpacket_rcv`, which writes every CPU's packets into one ring. A ring for each CPU would lose the order of a connection's packets, and was not built.

We found no build of Beyla in Debian, in conda-forge or among the language packages that we can install, so it has still not been run.

## Listing sockets

The control loop listed every connection each second, which took 69% of it beside 399,000. The listing now has a thread of its own and a filter by port in the kernel. The kernel still walks its
whole table, so listings are spaced to take a fiftieth of a core. Whom a task calls cannot be filtered by port, so that is asked only when it holds a socket that has not been seen before. On cgroup v2 the kernel now
leaves out other cgroups' connections, but still walks past them. Only a process's first 256 descriptors were searched, which could miss a pool that opened after its clients had come. Copying the task's descriptors
with `pidfd_getfd` would need no walk, and was not built: a borrowed descriptor can keep a closed socket in the task's epoll set.
