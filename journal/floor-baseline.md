# What the floor costs

## The problem

Under the floor, real jobs with no cap and no freeze often got 0 to 0.3 cores, where 44% was 0.55. The floor meters a job against
[its use when free](floor-for-steady-jobs.md), and keeps that baseline for the whole breach. It could be far too low in three ways.

| Cause | Now |
|---|---|
| Ticks under one of the search's caps counted as free. A job capped at 0.1 of 2 cores kept 0.044 after the cap had gone | A tick near a cap is left out. Halved running time still halves the job under its cap |
| A job that started under the floor was measured by the least of four trial ticks, so by its start-up | The median of five, and up to five more while it is speeding up |
| Each task that ended cut the baseline, and its replacement did not restore it. A job of short tasks fell towards nothing | Each reading keeps its number of tasks. Fewer tasks get less, and more never get more than the job used |

We had read the first two from the code, and found the third while mending them. Each has a test in `halver/tests.rs`, where a job that runs flat out keeps 40 to 46%.

## Two holes in guarantee 4

The independent fault check then found two ways for a paced sender that *starts* in a breach to keep its rate.

| Hole | Now |
|---|---|
| It was not metered until its trial ended, and our longer trial made that 4 s. It kept 82% | Two runs in a row that begin with a burst end the trial, after 0.9 s. Its mean use is its baseline, and it pays for what it kept |
| The keeper's runs of 60 ms are too short for a trial, so with no baseline it cleared its backlog in each. It kept 68 to 71% under repeated pauses of the agent | The keeper lets such a job run once in 4.5 s. One that runs flat out then keeps about 1%, until an agent is back |

Keeping it frozen would be certain, but then no new task could end without its agent. A job that catches up on more than 2 s, and whose speed was never measured, can still pass half under the keeper.

## Left as it was

| Option | Why not |
|---|---|
| Measure a job again during a long breach | A job that catches up on everything would clear its backlog in the trial, and break guarantee 4. So one that starts up for over 2 s on a trickle of CPU is still held too low |
| A share of 49% | Single seconds would pass half. It would win a twentieth of a job's speed, only while the floor is on |
| Hold for 2 s and not 3 | Two whole seconds on another clock need 3. It would win 0.6 s of work for each breach |
| No wait after a handover | Without it, a job that catches up did 9.4 s of work in 15 under repeated handovers. The wait costs [10 s](bugs/PCD-2.md), only for a job that moves bytes, and only when an agent pauses or restarts |
