# Reads that grew with the wrong thing

**Problem.** Reports, job records, `events --since`, `capacity` and the logs of whole arrays had been tried only on small clusters. We timed
each on a large input, and mended those whose cost followed something other than their answer.

The first rows are single runs on an 8-core virtual machine with 4,000 simulated hosts and 900 services. Those marked * ran on a very busy machine, with 400 hosts and 200,000 jobs.

| Read | Before | Cause | After |
|---|--:|---|--:|
| `logs` of 3,700 replicas | 2.3 s | A request for each task, 16 at a time | 0.4 s |
| `logs` of 50,000 finished tasks* | 41 s | The same, and each request walked the job's finished tasks | 2.8 s, on the quiet machine |
| `report JOB`, after 24 minutes | As `report` | It added up every service, and threw the rest away | 37 ms |
| `GET /v1/events?since=`, with nothing that new | 44 ms for 200,000 events* | It inflated every block | 0.8 ms |

- **Logs** (6f6da31). The route takes a list of 32 tasks, and finds them by id. A cursor over all of a job's tasks would have spared the client from listing them, but it
  needs that list anyway, to say which task's output is missing.
- **A report on one job** (c9c6ca8) reads that job's cells and the batch totals. Its period still begins with the first cell of *any* job. Beginning with its own would have
  been simpler, and would have overstated the coverage of a job that was silent at first.
- **Events** (6d47238). Each block knows its latest time, in memory only. A binary search would be wrong after a leader with a fast clock.

## Left as they are

| Read | Takes | Why |
|---|--:|---|
| `report` on 900 services, after 24 minutes | 1.9 s | One thread adds up each service's cell of each second in memory, at about 3 µs each |
| The same over 30 days, in the archive's benchmark; on one of them | 4.5 s; 38 ms | Likewise for each hour |
| `status` with 23,000 jobs; with 200,000* | 0.34 s; 2.4-4 s | It lists every job that ended in the last ten minutes. So does the dashboard's first page, at 270 bytes a job, every 3 s |
| With 200,000 records*: `status JOB`; a page of 1,000 records | 42 ms; 20 ms | |
| `events --since` that gives 200,000 events* | 2.0-2.4 s | |
| `capacity` of 3,700 replicas | 23 ms | |
