# Canaries: which places run which version, and what counts as evidence

**The problem.** A model tester could try a version only as a separate job. A rollout proved each replica by four good windows, so a version that failed a few requests in a hundred, or got no
traffic, replaced every replica in under a minute.

## Holding a rollout

The options were weighed on the code, and only the last was built.

| Option | Why not, or why |
|---|---|
| Reserve the whole rollout, and keep all but the canaries from starting | A hold lasts for hours. An old replica that is lost meanwhile could only be replaced by the untried program, and a quarter more room would lie idle |
| A hidden second job | Endpoints, routes, quotas, volumes and logs would each need to know of it |
| **Each place names its version** (`Job::release_at`) | The first places belong to the new version and the rest to the last good one. Losses, drains and scaling use the replacements that exist. Promotion only changes which version the places name |

The cost is that the rest of the rollout is not reserved. `apply` rehearses it, and a promotion that then lacks room waits and says so.

A start-first canary is an extra replica: its predecessor stays in the stage `Serving`. So a job of one replica has something to be compared with, and a rollback starts no process.

## The verdict

Evidence comes from the hosts' digests, which already have each replica's requests, failures and misses. Nothing new is sent. The leader logs the running totals once for each second in which both versions
served, so a new leader goes on from them, and an idle canary logs nothing. Totals in each server's memory were weighed: a restarted server would have forgotten a bad first minute.

Given all the bad requests, the test asks how unlikely the canary's part of them is if it were at most 1.5 times as bad. The threshold is a log likelihood ratio of 12, since it is looked at every second.
In `canary/compare.rs`, 150 holds of ten minutes between equal versions convict none, and 5% failures against 0.1% at 50 requests a second are convicted within 20 s in each of 50. Those requests fail independently. Real ones miss in bursts, so a conviction also needs three separate seconds.

The rollout's own rule, that a breach fails a version unless most old replicas are in breach, would fail a canary that is merely the first to breach when a dependency goes down. During a canary, old replicas that are at risk count too.

Routers use a subset of 16 replicas, so one gateway in front of 100 would usually never call the canary. A router now draws a canary outside its subset with a replica's chance.

**Not done.** A job with no promise has no per-replica figures, so its canary always waits for `promote`. Routers' counts could judge its failures.

**A wrong guess.** A new second was first known by the digest's number. Hollow hosts do not number theirs, so a canary among 3,000 of them stayed at one second of evidence. Its date alone was wrong too: each server has its own, so in the simulator a new leader counted a second twice. The date now serves only where there is no number.

**Found by random requests and faults.** A canary could add or drop `volumes`. The ledger binds volumes by the job's newest version, so the planner and the ledger disagreed on where an old replica's successor could go. Such a canary is now refused.
One seed in 4,000 also made the planner panic: the grants for the old places ended a waiting task, which those for the canaries then looked up.
