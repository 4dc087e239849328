# Watching a service that another program runs

A model that tried Tailbound as a new user would not adopt it, because the first evidence cost a migration. `tailbound watch` is the answer.

## Reusing the guard

| Option | Outcome |
|---|---|
| Run the whole guard, with a hollow uplink | Rejected. It needs an OTLP port, a stash and Tailbound's own cgroup tree, and a watch must change nothing |
| A tap and knobs of its own | Rejected, as a second copy |
| A third isolation back end, `Lent`, over other programs' cgroups | Chosen. The tap, meter, controller, brake, lock finder and paced writeback run on it unchanged. `guard/src/lone.rs` ties them together |

Three things that an agent does are left out, because they could not be undone or would mislead:

- **CPU sets.** Cgroup v1 cannot shrink one above its children, and v2 may refuse to empty one again. The quota does their job.
- **SIGSTOP, when a freeze is slow.** Nothing records who was stopped already.
- **The search, in a dry run.** It learns from its cuts. With none made, it would conclude that batch work is harmless. A dry run therefore reports only the floor.

## Putting limits back

A signal handler does not cover `kill -9`. A second process does not cover a kill of the whole cgroup, which is how systemd and container runtimes end things.
So each setting is written to a locked record before it changes. The watch, its warden, `tailbound unthrottle` and the next watch all undo it by the same code.
Moving the warden out of the unit's cgroup was rejected: it would touch cgroups that the user did not give.

## Trials

Each service shared one CPU with four spinning shells, whose cgroup had 20 times its weight. That is a harsh neighbour, chosen to cause harm. nginx ran under podman, in its own network namespace.
There were three 10 s runs of each, with the debug build, on cgroup v1 with a v2 tree beside it. The figures are the watch's p99.

| Service and target | Alone | Beside batch work | With `--enforce` | Batch CPU seconds with `--enforce` |
|---|---|---|---|---|
| nginx, 2,000 a second, 10 ms | 1.1 to 3.0 ms | 17 to 32 ms | 0.3 to 2.7 ms | 8.3 to 8.8 |
| gunicorn, 200 a second, 40 ms | 8 to 16 ms | About 5 s, the client's timeout | 6 to 10 ms | 5.8 to 6.4 |
| PostgreSQL, 1,000 a second, 10 ms | 1.5 to 1.7 ms | 8 to 16 ms, so one run kept it | 0.7 to 4.3 ms | 7.0 to 8.4 |

Idle priority did most of that: the controller held the work back for at most 1.9 s of a run. In all 27 runs the count equalled the client's, with pgbench's two set-up queries, and every setting came back.

The same trial ran twice on cgroup v2, in an emulated machine with Debian 13. Every setting came back there too. The machine was so slow that the services missed their targets even alone, so it says little of latency.
In the less crowded run, nginx's p99 was 10 s beside batch work, and 10 ms with `--enforce`.

## What was wrong at first

- A tick that came over 2 s late made a duration negative, and the watch panicked. The test of SIGSTOP found it.
- In one overloaded run the watch counted 549 of 3,052 requests, about the size of the accept queue. A smaller trial showed why. Clients that a full accept queue ignores end only after 10 s, and the watch had ended by then. It had estimated the waiting requests from the alerts, and capped that by the open requests, which leave those clients out. The port now counts them itself.

## Requests that their clients leave

An agent does not count a request whose client leaves within the target, since the service has missed nothing yet. A watch did the same, and a model found it saying `kept` of a hung service.
With Python's `http.server`, 30 good requests and 10 that `curl -m 0.1` gave up under a target of 500 ms were `kept`, with 30 requests.

| Option | Outcome |
|---|---|
| Count them as misses | Rejected. The service may have been about to answer in time |
| Count them as unknown, under the bounds that an agent uses | Chosen. That trial is now `unknown`, with 10 unknown requests. One whose good answer left in time is not among them |
| The same in the agent | Not done. Routers cancel calls as a matter of routine, and there was no time to measure how many promises would cease to be `holding` |

The first plan counted them only as they ended. But a hung service never closes the connection, and the port gives up only after 10 s, so a watch also counts those that still wait.
The cost is that a service whose users cancel more requests than its promise allows to miss is `unknown`.

## A port at two addresses

The tap knew a service by its ports alone, so `--pid` counted a neighbour at `127.0.0.2`, or on IPv4 beside a service of IPv6 alone: 40 requests with 10 failures, where the service had 30 and none.
A list of the neighbours' addresses would miss one that starts later, so the watch keeps the service's own, and adds to them at each census. Two processes that share one address cannot be told apart by packets, and are refused at the start.
