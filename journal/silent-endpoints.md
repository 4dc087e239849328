# Withdrawing a silent host's endpoints, and leaving a slow host

## The problem

A dead host kept its endpoints until the leader marked it lost, 17 s later. On VMs, a client without retries lost 10,229
requests in that time. But silence has other causes: a relay dies, a server starts or is paused, an agent restarts. The tasks
then still serve, and withdrawing them would break a promise that holds.

## Options

Only the last was built. The others were dropped on the reasons given, with no measurement.

| Option | Why not |
|---|---|
| Mark hosts lost sooner | That starts replacements and requeues batch work, which a hiccup should not. It also needs a leader, whose death at the same moment adds an election |
| Go by the age of a host's measurements | They are up to 1.7 s old when all is well, and a restarted agent has none until it has measured a whole window. Any message is a better sign of life |
| Withdraw only what the others are proven to carry | The proven rate is the safe end of a range, so a dead endpoint would stay listed just when traffic is near it: at the peak. Keeping it fails its whole share, for certain |
| Have servers connect to the tasks' ports | It is the only direct evidence, but needs a path from servers to every task, and has them dial addresses that hosts supply |
| Each server judges whose fault a silence is, from what else it hears | Chosen |

A silence is the host's own if its relay was heard well after it, or one of that relay's hosts has since turned up through
another, and under half of the fleet fell silent within a second or so of it (`feed/src/hub/hearing.rs`). The second
sign is for a host that dies together with its relay, and the half for a lower relay, which servers do not see. An own
silence is weighed against the optimistic end of the capacity range, and a doubtful one against the safe end
(now in `planner/src/endpoints.rs`).

The 2.2 s follow from the feed: a host speaks at least every 1.2 s, and gives up on a relay after 0.75 s. So a withdrawal comes
1 to 2.3 s after a death, and a proxy that polls each second may add a second to that.

Two things were nearly missed:

- **The load must not be read from the survivors.** Their rates rise with the withdrawal, which would undo it, and so on. A
  doubtful silence goes by the promised rate, and an own one by the silent replicas' last rates. Above the promised rate the
  survivors' sum does count, and the list may then flap.
- **Being marked lost withdrew endpoints too,** one host every 10 s while a relay that served half the fleet stayed down. A
  lost host's endpoint now stays while its silence is doubtful and the promise needs it.

## When hosts return

- A replica may have died while its host was silent. So if any of the host's tasks changed meanwhile, its endpoints are listed
  again only once the servers have committed its report.
- After half of the fleet or more was silent, hosts come back one by one. So the last hosts' silence counts as their own only
  once no other host has come back for 7 s.
- Proxies back off when their polls fail. So after a leader outage, deploys and drains wait before they stop ready replicas.

## Measured

Local clusters of three servers (one in the last two rows), two relays and four hosts on a shared machine, so these are
functional checks. The client sent 150 requests a second, with no retries, and followed the endpoints by long polls. Each
server's list was read every 30 ms or so.

| Fault | Endpoints | Failed requests |
|---|---|--:|
| A host's agent, keeper and task killed (three hosts) | Gone from all servers after 1.9 s | 87, none later |
| The same, with the leader and a relay | Gone after 1.6 s; replaced after 17 s | 61, none later |
| An agent paused, three times | Gone after 1.9 to 2.0 s, and back 0.1 s after it woke | 0 |
| Each relay paused for 5 s, one killed, three agents restarted, a server paused and one restarted | Never changed | 0 |
| The only relay of two hosts dead for 40 s; light service, and one that two replicas are proven to carry | 4, then 2, until replaced | 0 |
| The only relay of three hosts dead for 40 s; one replica cannot carry the promise | 4, then 3 or more; worst p99 95 ms of 300 | 0 |

A relay's zone that dies whole cannot be told from its relay, so its dead endpoints stay as far as the safe end needs them.

## Slow hosts

A replica is replaced after 10 windows in breach, if most peers on other hosts hold and one of them has at least two thirds of
its traffic (`planner/src/reconcile/slow_host.rs`). The first rules out a slow dependency, and the second a hot key. The
5 minutes between a job's moves are waived for a replica that has held for 30 windows, or a second slow host would have to
wait for them; one that never held may have brought its trouble along.

At first a host that held any batch job to blame kept its replica. A cap can last as long as its job, so one old quarrel
would have pinned the replica to a host that turned slow later. Blame now only delays the move, to 16 windows.

A replica given 350 ms of delay was out of the endpoints after 17.8 s. One that was stopped for 200 ms in every 800, beside a
batch job, had its replacement after 14.0 s and was out after 16.7 s. The client's p99 went from 115-199 ms to 63 ms at worst,
and nothing moved again in the next 33 s.
