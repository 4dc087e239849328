# The router

## The problem

Every user wrote a watcher and a balancer. In one run on 12 VMs, hedging halved the late requests for 2% more requests, which was the largest gain measured anywhere.

[stall-warnings.md](stall-warnings.md) and [router-cost.md](router-cost.md) compare the router with HAProxy and nginx.

## An old endpoint must never lead to another job

A router that is cut off keeps its last endpoints, and their ports can go to other jobs.

| Option | Verdict |
|---|---|
| Keep a freed port unused for a while | A cut-off router can outlast any wait. Fixed ports would be delayed too |
| A lease on each port, renewed by the caller | Rests on two clocks, and on the agent remembering freed ports through a reboot |
| A second proxy on the replica's host, which checks the task's id | Exact, and it would also see every caller's open requests. It doubles the cost of each request, and its crash breaks them all |
| **Connect, then ask the replica's host whose the port is** | Exact with no clock. It costs one round trip for each new connection, and a UDP port |

The answer is read from a symbolic link at the moment of the question. My first idea was to tell the router by a message, but a paused router could then
answer from an old table. The cost falls on servers that close every connection, such as gunicorn's sync workers. It has not been measured.

## One socket

A port for each called job would mean sockets that come and go, each to be handed over. One socket bound to the loopback interface takes all of 127.0.0.0/8, and
the address that was dialled names the job. A small holder process keeps that socket and starts workers on it. The other design, workers that pass the socket to each
other, leaves nobody to restart a crashed worker while the agent is away.

## The choice of replica

Least open requests, times a factor for slowness or errors that is 1 for every replica within twice the recent p90. Without that floor, many quiet callers would all
pick the one replica that is a little faster.

A stall is the age of the oldest attempt that no later attempt has overtaken. My first rule, the time since the last answer while anything is open, took each long poll for a stall.

In the crate's model (one caller, 1,000 requests a second, four replicas, one of which stalls for 150 ms of every second), a random choice would make about 650 of 20,000 requests late.
The tests require at most 40 with nothing idempotent, and none with hedges. These are leads, not results.

## Sending twice

Connecting and writing are separate steps, and only writing needs a permit. So a request that may not be repeated can still race a second connection past a dead host.
hyper gives a request back if it wrote none of it, which at first was the only evidence of "unsent" that the router accepted. That was wrong: nginx ends each HTTP/2 connection with
`GOAWAY` after 1,000 requests, and 520 of 20,000 calls then got 502. A stream that the replica declines by `GOAWAY` or `REFUSED_STREAM` was not processed (RFC 9113, section 8.7), so it now goes to another.

A server may close an idle connection just as a request is written to it. A request that cannot be repeated therefore takes only a connection that was used in the last second.

## Pushing endpoints

Each node tells its parent which edition it holds, and the parent sends the difference. So a lost message, a new relay and a new leader are all the same case.
The leader signs the job, a stamp and a digest of the whole set. The same signature then serves for a change and for the whole, and a relay can build either.

At first the leader recomputed every called job on each change. Each server now keeps one listing for a job, for routers and the discovery routes alike. Two states of the ledger share
whatever has not changed, so comparing addresses finds the jobs to drop. A counter in each job would have been cheaper, but every change to a host or a task would have had to remember it.
A pass still does one look-up for each called job. The gain has not been measured.
