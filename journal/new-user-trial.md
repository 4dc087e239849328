# New users' trials

All five trials were model-run, not a person's.

## Moving a real service

The question was whether someone who knows Nomad or Kubernetes can move a real service onto Tailbound from the manual
alone. The trial started from the README, `docs/`, `examples/` and `--help`, and opened
the source only to explain or fix something that it had seen.

It had three parts: the steps that became [the walk-through](../docs/walkthrough.md), first in network namespaces and
then on six virtual machines; the demo on idle machines; and the API and commands by hand, against `tailbound dev`. The
machines had no systemd or package registry. The package was installed with `dpkg`, each unit's command was run with its
`.env` file, and memcached and the Python packages were copied in.

### What tripped it

| What happened | Cause | Change |
|---|---|---|
| Two of the first four deploys placed both replicas on one host | The surge was placed from a copy of the job that predated the replicas which had just inherited room | They are counted. A test deploys eleven times, and failed before |
| Two best-effort replicas shared one of three hosts | They were dispatched like batch tasks, by idle CPU alone | They spread over zones and hosts |
| `cpu = 64` and `scale 200` were refused with only "add hosts" | A size was suggested only if one replica was missing and all of a host's free CPU would do | A bisection over the admission test finds the largest size, on at most 67 hosts. A test submits the advice |
| `cluster members` showed a killed server as a plain voter | It printed the membership alone, though the manual has operators read it before they stop the next server | It asks each server |
| A drain that a label blocked said "add hosts, or stop other committed work" | The draining host counted as a second kind of obstacle | It says to change `require` or label a host |
| Nothing said how a service finds its cache | There is no DNS, and the manual was silent | A section in [discovery](../docs/routing.md#calling-other-jobs) |
| One page called Traefik's default poll safe, and another too slow | The first forgot Traefik's 2 s between changes | Corrected, in `--help` too |
| The install page had no commands for a machine without systemd | | Added |
| A server with an unnamed token waited, and did not exit | Its own address is in `TAILBOUND_JOIN`, so not every server refuses | It logs the refusal after a few seconds. The manual now says so |
| Eight stopped replicas filled `status`; an heir was "reserved (0 cpu, 0 B)"; `apply -f` failed; `--timeout` said "outcome unknown" of a committed write | | Fixed |

The first row mattered most. Every deploy test passed, because each counted ready replicas and none asked where they
were. The first guess was that a busy machine had made the other hosts stale. The second occurrence prompted a
planner test, which showed it with no stale host.

### What held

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

### What it left open

- Beside the disk writer, the client's p99 was 52 ms against a target of 50, while the state read `holding`. The spans'
  p99 was 45 ms in mid-run, and the first throttle came after 17 s. Each replica had only 75 requests a second, and its
  tail stayed near the target. The run was not repeated.
- Replicas that a drain had crowded onto one host were not spread again until a deploy. They [now are](../docs/capacity.md#which-host-is-picked).
- A cache that its clients name by address cannot be drained.
- Traefik polls one server, so it needs a load balancer in front of the API to outlive that server.

## Asking whether the answers are true

The second trial assumed that the usual path works, and set each answer against what had really happened. It ran
`tailbound dev` as root and as an ordinary user, 1,500 hollow hosts, and three servers started by hand on loopback. The
machine was busy, so nothing was timed. The source was opened only after the findings, and the scripts were not kept.

### Wrong answers

| What it said | What was true | Change |
|---|---|---|
| `apply --wait`: "rolled out", exit 0 | The program died 0.3 to 1.5 s after every start | A first version must stay ready for 2 s, as later ones already had to |
| `why`: a batch job was throttled at 17:58 | It was submitted at 17:59. A stopped job, in turn, showed none of the throttles that it had run under | Whole-host throttles are matched to the job's time on that host |
| `why`: 29 placements and a rollout | With 3,000 replicas, no earlier refusal or throttle could have fitted the 30 lines | At most 8 events of a kind |
| `why`: a task waits for room, "shared in turn" | It asked for 1 TiB, and no host had over 114 GiB | It names the largest host, or the missing label, or the taken port |
| `status`: 96,338 requests a second | `top` said 289,013. The service had run for 3 of the 10 s | It divides by the seconds that the service ran |
| `snapshot save`: "Saved" | The folder was a typo, and was created. A disk that is not mounted would look the same | It refuses a missing folder, and a link or a device |
| `--recover` "cannot be used with `--join`" | Nobody typed it: `TAILBOUND_JOIN` was in the shell | The repair commands ignore it |
| The manual's restore command | Its user could not read the backup, which only its owner can | The manual hands the file over first |
| `holding` | The service was over target in all 8 s of its traffic, which then stopped | On 4fddee0 it goes from `broken` to `at_risk` to `unmeasured` |
| `holding` | The service was late for 4 s in every 20 | None in this trial. On 4fddee0 it still read `holding` between spikes, in 7 of 13 samples |

The first row was found by accident: a crash loop, submitted to try the dashboard's escaping, was `running` half a minute
later. Every test of a crashing version used a program that never became ready, or a second version, whose older replicas
wait for proof. A first version has no older replica, so nothing waited. The fix makes each first `apply --wait` 2 s longer,
and a program that dies after 3 s still passes; a `ready` check is the answer to that.

The two ways to match throttles to a job were to log one event for each job on the host, or to compare times when asked.
The first is exact, but multiplies the log's busiest events by the number of jobs on a host, so it was not built. The second
lacks a finished task's start, and takes the start of the job's version. A job that queued for long can therefore be
shown a throttle from before it reached that host.

Smaller faults: a throttle did not name the service that it protected; the dashboard's link from a refusal led to an empty
page; a JSON job file that opened with a comment was read as TOML; and a negative time was blamed on milliseconds.

### What held

- Latency windows matched an independent calculation from known spans of two replicas, for steps from 1 s to a day. Counts
  and `over` were exact, also for spans exactly at a target, and quantiles were within 1.1%. One span lasted an hour.
- Of 51 machine-made variants of two job files, none was silently misread. Only the opening comment was wrongly refused.
- Closed pipes, a full disk and Ctrl-C gave the documented exit codes, except that `lab load` panicked on a closed pipe.
- Express with OpenTelemetry's automatic instrumentation over gRPC, and Flask under gunicorn, were measured unchanged.
- Replacing a server, recovering from a lost quorum and restoring a backup each left the services running.
- Markup in a task's output stayed text in Chromium.

It did not try TLS on the API, systemd, cgroup v2, Traefik, or the Go and Java SDKs.

## Input as people save it

The third trial gave about 100 job files, and scripts, secrets, tokens and flags, as editors and web pages leave them. A Flask
service ran beside `xz` on `tailbound dev`, through deploys, scaling and a drain. No request failed. Nothing was timed.

| Input | What happened | Change |
|---|---|---|
| `promise` added at the end of a file that ends in `[env]` | It became a variable, and the service was best-effort | Refused |
| A secret saved with a byte-order mark | The task got three more bytes, which no command can show | The mark is dropped, and UTF-16 is read |
| A script with a byte-order mark | The C library ran it with `/bin/sh`, whatever its `#!` line said | It does not start, and says why |
| A `schedule` with a sixth field | The first was read as seconds, so `30 2 * * * *` meant hourly | Refused |
| A virtual environment whose Python is under `/root` | "try chmod a+rx", of a file that had those rights | Links and interpreters are followed to the closed folder |
| `dev` on a folder whose host was forgotten, or whose server was removed | It waited in silence for a node with a revoked certificate | Such nodes enrol again |

For the first row, refusing every field's name below a section would also refuse `cpu = "amd"` under `[require]`, and a warning
would go unread in a script. So a line is refused only if the job would be valid with that line moved to the top.

Left open: a refused `scale` counts only the added replicas ("4 of 18 fit", of 20), and `scale` on a stopped job says that there is no
such job.

## The manual against the frozen build

The fourth trial took a fresh clone and the release program of f18a4a8. It followed the README, the walk-through, and the pages on volumes, capacity,
reports and the dashboard, on `tailbound dev` with other ports and folders. It did not build the program or run the tests, and tried neither
the package nor TLS. The machine was busy, so nothing was timed.

Every step worked. No request failed, of 43,431, through two deploys, three drains and a server's replacement. The demo met its target in 37 of 40 seconds
as root and in all 40 as an ordinary user. Redis kept its data through a restart, a move and a return to a spare copy, and PostgreSQL through restarts of itself and of the cluster.

The code was frozen, so these were left, and the manual now tells of the first three.

| What it said | What was true |
|---|---|
| The demo: "RESTORED: backup: no cap holds it back any more" | It was held for the remaining 23 s. A cap that lapses for a moment is logged, but a second `harm` notice within a minute is not |
| `report`: `unmeasured`, with 20% and 32% coverage, just after a first version's load test | Nothing was missing. `/latency` leaves the test's seconds out, and after a restart of the cluster the 32% read 78% |
| The walk-through's own job: its `GET /ready` pattern "matches no span or request" | The pattern is needless, since the agent's checks never count. The examples should drop it |
| `why`: a new 60 s disk writer "wants 0.2 cores for about 10.2 s" | The only finished runs were of a 10 s computing job, with the same program and other arguments |
| `status`: `running` and `holding`, with "version 1 failed" below | The first version could not start, was repaired on the host, and had since been logged as rolled out |

## Release 0.6.0 from the manual

A model made the fifth trial, with a fresh clone and the release program of 082facc4. It used `tailbound dev` as root and as an ordinary user, and a cluster installed from the package in three network namespaces.
It opened the source only after each finding. The load average was 40 to over 130 on 32 cores, so nothing was timed.

It departed from the manual in four ways. There was no systemd, so each unit's command was run with its `.env` file. `runuser` stood in for `sudo`, and `tar` for `rsync`.
The tutorial's service ran without OpenTelemetry's launcher. Task folders were in memory, so the tutorial's disk writer harmed nothing and was not throttled.

| Task | Result |
|---|---|
| The README's demo | It built from the clone, and ran to the end three times. With task folders on the disk it met its target in 21 of 40 seconds, and missed it before any batch work began. With them in memory it met it in 39 as root, where the disk writer was killed at its `memory`, and in 40 as an ordinary user |
| Installing | `cargo install --git` and the package both built and installed. The three-machine cluster came up as the manual says. `cargo install --path` was stopped to save CPU, and `cargo test --workspace` was not run |
| The tutorial | Every step worked. Of 28,090 requests, 81 failed, all while the cache's host was drained. A drain of another host failed none of 5,297 |
| A new service with a promise | It was `holding` after 20 s. A slow route broke the promise, and `why` named the route |
| A pipeline | A schedule ran two jobs in order. After a failure, `apply` ran the fixed job and the skipped one |
| A volume, a secret and a TLS route | The data survived a restore of the cluster and a move. The log masked the secret |
| A backup | A restore kept the earlier jobs running and dropped the later one. A rehearsal and a rescue token worked |
| `watch` | It exited with 0, 4 and 2, for a fast service, a slow one and a closed port |
| `import` | A Compose file with two services, a mounted file and a secret ran unedited |

### What the manual had wrong

| What happened | Change |
|---|---|
| The README called root optional, but without it the quick start's promise was `unmeasured`. As root it stayed on `probation`, since nothing sent traffic | The quick start runs as root, and sends 15 s of load. It then ends `holding` |
| An ordinary user's commands do not find root's `dev` cluster | The README, the tutorial and the page on commands say so |
| The tutorial said that no step fails a request, just after a step that can | Corrected |
| The steps for a reboot began with `drain --wait`, which does not return while a replica with volumes stays | The page says what to do then |

### What it left open

- `report` blamed the failed requests of the cache's drain on the service's rollback, which had finished 5 s earlier. No cause covers a drain, and the manual now says so.
- For 600 requests a second, `capacity --rate` estimated 6 replicas and `forecast` 8. The cause was not traced.
- After 28,000 requests that each used the cache, `status` said that no calls to it had been counted. The service keeps its connections, and over `tcp` a connection is one call.
