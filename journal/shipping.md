# Files, runs and `exec`

A model-written evaluation of 0.3.0 needed a wrapper to turn secrets into files, could not look into a running task, ordered a pipeline by hand, and
ended Monday's backfill by starting Tuesday's. The options below were reasoned about. Only the chosen ones were built.

## Who writes a task's files

| Option | Verdict |
|---|---|
| The agent unpacks, and then hands the files to the job's user | Other tasks of the job share that user and can swap links in meanwhile, so one slip writes as root. The work would also run outside the task's group, where no throttle reaches it |
| Unpack once in the cache, and mount it | It needs mount namespaces, which a rootless agent lacks, and makes the files read-only |
| **The task's own process unpacks, before it runs the command** | It has the job's user and group limits, and an agent's restart does not interrupt it. `cap-std` keeps it in the folder for rootless agents too |

The first draft deleted and rewrote every file at each start. That would have kept a replica from restarting on a full disk, so a file whose contents match is now left alone.

The cache is keyed by team as well as digest. A digest is often published, and must not yield another team's private build.

Secret variables are in the task's record on disk, so that a new keeper can mask them. Secret files are left out of that record, and the keeper reads them back from `/dev/shm`.
A mount in the task's own namespace would have cleaned up after itself, but does not exist without root.

## Runs with other variables

| Option | Verdict |
|---|---|
| A job for each set of values, as Nomad's dispatch makes | `status`, `logs`, `stop` and `after` would need the generated name |
| Runs of one job wait for each other | A backfill of 30 days would take 30 times as long |
| **Runs share the job's queue, and each task names its run** | The planner is unchanged, since it sees one job. The price is that overlapping runs must agree on memory, labels and ports |

`after` first meant "the other job's latest run". With two days submitted at once, Monday's load could then start on Tuesday's extract. So a run is tied to run ids when it is asked for.

`${NAME}` is also a shell's syntax, and released files use it. Refusing every unset name would break those files, and refusing none lets a typo run with an empty value.
So a file is strict once it uses any `--set` variable, and other files get a warning.

## The way from `exec` to a task

| Option | Verdict |
|---|---|
| The client dials the agent | Every host would need an open port and a way to check tokens |
| One stream through a server | It dies with that server or relay, and checks the token only once |
| **Requests with offsets, over the sealed path that logs take** | Any request can be repeated at any server, and each checks the token. Output shares the link with measurements, so the agent paces it below the relay's 2 MB a second |

A relay can repeat a sealed message, so an agent remembers every session that it has begun. `/proc/PID/environ` looked like the way to a task's environment, but
nginx, PostgreSQL and Redis write their titles over it, so the keeper stores the environment instead.
