# Counting hosts: the forecast and the savings

## The problem

A model that tried Tailbound as a new user could not learn how many hosts it needed or saved. `capacity` gave replicas for one job, and `report` gave core-hours.
A model made the runs below, with a development build (optimisation level 1), on a 32-CPU AMD EPYC VM that compilers shared.

## The forecast

| Option | Result |
|---|---|
| Divide the reservations by a host's size | Kept only as the first guess. It says 3 hosts for cell A below, which leaves no room for bursts or a deploy |
| Submit new versions to a draft, and search for the size by halving | Not built. It takes a dozen placements of the whole cell, each with events and meters |
| Place everything afresh | Not built. The planner spreads, so a cell that holds today could be told to grow |
| **Keep replicas where they fit, place the rest, and open hosts on a miss** | Chosen. A cell of under 64 hosts is placed again for each host that it gains, since that changes what a lost host takes |

The sizes come from the capacity model and from [the function for full hosts](sizing-for-full-hosts.md). The hosts are chosen by `choose_hosts`, on a ledger that has only the books that it reads.
A dependency grows by the factor of its fastest-growing caller, which errs high where it has several. The forecast does not yet use the counted calls.

My wrong guesses:

- **That a cell which holds every replica is large enough.** Raising a promise is a deploy, which needs a quarter more replicas for a while. The forecast now places those too, for the services whose deploys take the most. Cell B below shows the difference.
- **That those need the headroom of a new promise.** The planner does not ask that of a deploy. Against the planner's own tests, it cost a host in two cells of eight.

In those eight seeded cells of 9 to 16 hosts, with four times the traffic, the planner took every promise and a restart of each service on the size that was named.
Two needed exactly that size, and six would have done with one host fewer. The reserved cores were within 1%.

### Real cells

Each host had one CPU, and each service promised p99 under 50 ms. The services ran for 47 s at their promised rates with no load test, and then the forecast was made.
The cell was given the size that it named, the promises were raised, and open-loop clients ran for 45 s. Then one more host was drained. Each row is one run.

| Cell | Question | Hosts | Cores: forecast, real | Late requests | With one host fewer |
|---|---|---|---|---|---|
| A: two synthetic services | `--traffic 3x` | 3 to 6 | 2.74, 2.42 | 0 of 54,580 | It held, and took deploys. So the forecast was one host too high |
| B: a Python server and a synthetic service | `--traffic py=4x` | 3, with none to add | 1.73, 1.65 | 0 of 35,468 | It held, but both deploys were refused |
| C: three synthetic services | None | 6 to 3 | 2.04, 2.60 | **481 of 40,954. Two promises of three broke** | The drain was refused |

In C the clients had bad seconds on six hosts too, and reservations rose by 27% during the run at the same traffic, while compilers filled the machine. In the next 25 s, on the same three hosts, 2 of 22,792 requests were late.
That points at the machine, but does not prove it. A forecast goes by the costs measured so far, and leaves no slack for hosts that turn slower.
A fourth cell, of three hosts with one to spare, is void: it shared its CPUs with compilers, and both promises were broken before any change. So no real run has yet shown a cell holding after it gave up hosts.

### Time

A seeded state had 4,000 hosts and 59,559 measured replicas in 900 services.

| Step | As it is | `--traffic 2x` | `--remove 3000` |
|---|--:|--:|--:|
| The first version, in seconds of wall time | 4.9 | 7.1 | 4.3 |
| Each host's bursts are kept up to date, and no room is saved for batch work | 1.7 | 3.3 | 1.9 |
| `fit` skips three walks of a host's tasks that can find nothing. CPU seconds, in three runs | 1.3 | 2.6 to 2.9 | 1.3 to 1.5 |

Most of the rest goes on hosts that are already full, which each service's search visits again.

`tailbound lab scale api --forecasts --rate 50 --clients 20 --seconds 15 --calls 0 --relays 2 --top-relays 0` ran 4,000 hollow hosts and 60,000 replicas on eight CPUs, before the last step.
The leader made forecasts without a pause in three periods, which alternated with three that had none.

| Admissions | p50, ms | p99, ms |
|---|---|---|
| Alone | 44, 34, 16 | 195, 116, 63 |
| Beside forecasts | 34, 27, 37 | 222, 80, 144 |

No delay stands out from that noise. But **the forecasts took 9.7 to 12.9 s there, against a goal of 5 s.**
After the last step, one server with as many hollow hosts on four saturated CPUs took 9.8 to 19 s in eight forecasts. The four whose CPU time was read used 4.8 to 7.1 s of it.
Its admissions had a p50 of 39 and 38 ms alone, and 37 and 48 ms beside forecasts. A release build has not been timed.

## The savings

Savings need the hosts' use over a month, and nothing kept that.

| Option | Result |
|---|---|
| The teams' meters alone | They have reservations and batch CPU time, but neither the hosts nor what services used |
| The latency history | It is organised by service, and its storage is being replaced |
| Each server's memory | It is lost at a restart, and servers would disagree |
| **One sum in the log every 10 s** | Chosen. The ledger keeps at most 224, and every server and backup has them |

The pool for services could have been the forecast's count, which is higher: 15 hosts against 12, in one cell of 20 hollow hosts. That would raise the saving that is claimed, and take a forecast for each sample.
The method has not been compared with a run of separate pools.

## In the browser

A field named `remove` hid its form's method of that name, so the page could not redraw after such a question. Only the test in Chromium showed it.

## In a release build

On 32 quiet CPUs, with 4,000 running hollow hosts, a forecast of the cell as it is took 1.3 to 2.4 s in the five timings that were read. The timings of other questions were cut from the output.
At 50 admissions a second, their p50 and p99 were 5.4 and 13.6 ms alone, and 5.6 and 16.5 ms beside forecasts.
