# A new user's trial

The question was whether someone who knows Nomad or Kubernetes can move a real service onto Tailbound from the manual
alone. The trial was model-run, not a person's. It started from the README, `docs/`, `examples/` and `--help`, and opened
the source only to explain or fix something that it had seen.

It had three parts: the steps that became [the walk-through](../docs/walkthrough.md), first in network namespaces and
then on six virtual machines; the demo on idle machines; and the API and commands by hand, against `tailbound dev`. The
machines had no systemd or package registry. The package was installed with `dpkg`, each unit's command was run with its
`.env` file, and memcached and the Python packages were copied in.

## What tripped it

| What happened | Cause | Change |
|---|---|---|
| Two of the first four deploys placed both replicas on one host | The surge was placed from a copy of the job that predated the replicas which had just inherited room | They are counted. A test deploys eleven times, and failed before |
| Two best-effort replicas shared one of three hosts | They were dispatched like batch tasks, by idle CPU alone | They spread over zones and hosts |
| `cpu = 64` and `scale 200` were refused with only "add hosts" | A size was suggested only if one replica was missing and all of a host's free CPU would do | A bisection over the admission test finds the largest size, on at most 67 hosts. A test submits the advice |
| `cluster members` showed a killed server as a plain voter | It printed the membership alone, though the manual has operators read it before they stop the next server | It asks each server |
| A drain that a label blocked said "add hosts, or stop other committed work" | The draining host counted as a second kind of obstacle | It says to change `require` or label a host |
| Nothing said how a service finds its cache | There is no DNS, and the manual was silent | A section in [discovery](../docs/discovery.md#from-one-job-to-another) |
| One page called Traefik's default poll safe, and another too slow | The first forgot Traefik's 2 s between changes | Corrected, in `--help` too |
| The install page had no commands for a machine without systemd | | Added |
| A server with an unnamed token waited, and did not exit | Its own address is in `TAILBOUND_JOIN`, so not every server refuses | It logs the refusal after a few seconds. The manual now says so |
| Eight stopped replicas filled `status`; an heir was "reserved (0 cpu, 0 B)"; `apply -f` failed; `--timeout` said "outcome unknown" of a committed write | | Fixed |

The first row mattered most. Every deploy test passed, because each counted ready replicas and none asked where they
were. The first guess was that a busy machine had made the other hosts stale. The second occurrence prompted a
planner test, which showed it with no stale host.

## What held

- No request failed, of 32,609, through batch work, three rollouts, a drain and a server replacement.
- Each kind of node rejoined from its `argv` with its folder emptied or deleted, and no task restarted. With two of three
  servers emptied, a write got 503 in 3 s, with the way out.
- Paging returned 1,200 hosts and 5,000 tasks in full.

The demo ran once on each of six idle two-core machines, at 4,000 requests a second:

| As | Seconds on target, of 40 | The disk writer's work a second, at the end | Left behind |
|---|---|---|---|
| root | 39, 39, 39 | 85, 55, 178 | Nothing |
| An ordinary user | 36, 37, 39 | 0, 4, 13 | One empty folder in `/tmp` |

Each run showed a breach and a recovery. Without cgroups the writer can only be stopped and continued, so it gets almost
nothing done.

## What it left open

- Beside the disk writer, the client's p99 was 52 ms against a target of 50, while the state read `holding`. The spans'
  p99 was 45 ms in mid-run, and the first throttle came after 17 s. Each replica had only 75 requests a second, and its
  tail stayed near the target. The run was not repeated.
- Replicas that a drain has crowded onto one host are not spread again until a deploy.
- A cache that its clients name by address cannot be drained.
- Traefik polls one server, so it needs a load balancer in front of the API to outlive that server.
