# K31: an agent once lost its keeper in `keeper-stutter`

**Found by** the project's fault run, seed 74, once ([the run](../promise-check.md)). The keeper's log was not kept.

**Not traced.** A model read the keeper's ways to exit and found none that a pause could take. It then paused three keepers 29 times each, for 2 to 3.5 s, beside
774 short batch tasks and three replicas in a crash loop. No keeper was lost.

What such a loss costs is now nothing: the agent starts another, and [no exit code goes with it](K13.md). The reaper writes how a keeper ended to the keeper's log, which the fault run keeps.
