# Steady harm after the credit is spent

**Decision.** When a task's alarms have gone on for 3.4 s with no good sample, batch work is frozen whatever the credit. That is the longest that a freeze waits for the task to get better.
If the freeze does not help, the rule waits for a good sample, so a service that is always late pays for it once.

## The problem

The judge's `--kept-back --seed 902 --only cache-quiet/4` had 81% extra bad windows. [We had guessed](budget-loop.md#cache-quiet4) that steady trouble passed for the service's own.
Printing the credit at each alarm showed more. The first experiments took it from 2.6 s to its limit of -9 s, and named nobody. Batch work then had 23 to 68% of the blame, short of the 75% at which a freeze needs no credit.
With no freeze there was no new evidence. The credit came back at 0.015 s a second, so the next freeze took over 7 minutes, while the floor cost over half of all batch work.

## Options

| A freeze regardless of credit | Extra bad windows in that case | Of static priority's work, on the tuning cases |
|---|--:|--:|
| Never | 80.6% | 0.948 |
| After 18 s of alarms | 8.3% | 0.948 |
| After 9 s | 8.3% | 0.949 |
| After 4 s, and the credit is refilled too | 5.6% | 0.942 |
| After 4 s, only if this task's last freeze helped | 5.6% | 0.948 |
| **After 3.4 s** | 5.6% | 0.947 |

The fifth option would do nothing when another service had spent the credit.

## Results

The case's harvest rose from 0.48 to 0.68, but its promise still breaks. The fault is rare: the tuning cases hold 177 of 196 before and after,
and the kept-back cases of three new seeds (911 to 913) hold 270 of 294, with 0.46% extra bad windows and a harvest of 0.754, before and after. Harmless jobs that were blamed there rose from 10 to 12.

On real processes we staged the fault (commit 6c0b319a, `tmpbench/staged`). A Python service at 1,000 requests a second had an injected hiccup every 3 s for 30 s, and from then on an injected delay whenever one job ran.
Old and new ran in turn for 48 s, on four vCPUs of an AMD EPYC VM.

| | Old | New |
|---|---|---|
| Bad seconds in a row, from the last hiccup | 7, 19 (to the run's end), 8 | 5, 6, 6 |
| Units of work by a harmless job | 127, 86, 102 | 115, 118, 117 |

It has not been run beside real interference.
