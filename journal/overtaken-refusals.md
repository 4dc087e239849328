# Refusals that a release overtakes

## The problem

The admission lane plans an entry while the batch lane commits hosts' reports. A report can free room between a refusal's planning and its commit. That race had two faults, and both showed only on slow machines.

**A refusal could be untrue.** A fault run's `quotas` check found a job refused although its team's quota had room at every index. The refusal counted a replica that an entry in between had released, together with a job that its own entry had admitted.
Refusals for want of room were already checked again at their commit. Refusals for a quota were not. [LCI-2](bugs/LCI-2.md) saw that check fail too, probably for this reason.

**Admission collapsed under load.** A command that conflicts voids every later command of its entry, since those were planned on its effects. An overtaken refusal did that too, though a refusal has no effects.
A slower commit let more releases overtake, so fewer commands counted, the backlog grew, and entries took longer still.

## How it was found

The second quarter of the fault runs gave up on its 1,000 bulky writes after 60 s, where they take 26 s. We first blamed the size of the writes, and then the test's own pauses, which are about 22 of the 26 s. Neither explained a cliff.

It repeated on four CPUs, of which a real-time program took 35% in bursts of 5 ms. Only 206 writes finished in 60 s. A log of each entry in another such run showed 758 entries of 10 commands on average. An overtaken refusal was in 46% of them, and **55% of all commands were thrown away**.

## What changed

| Change | The first 1,000 bulky writes, on those CPUs | Other writes' median meanwhile |
|---|--:|--:|
| Quota refusals are checked again | 56 s, and twice over 60 | 0.1 to 2.2 s |
| And an overtaken refusal voids nothing behind it | 44 s | 0.14 to 0.18 s |

The second row is one run, and has the agreed history too. Its next 1,000 writes, with all three servers up, still took over 60 s.
Each entry was planned for 5 ms, however long entries took to commit, so a slow leader lost twice. The slice now doubles, up to 40 ms, while writes are left waiting.

Leaving the quota to the ledger alone would have needed no new command. But the planner would then have staffed a job that it knew to be refused, and could have answered "no room" where the quota was the reason.
