# Bounding bytes that have no baseline

**Problem.** The floor meters a job against its unthrottled speed. A new job has none, and ran its trial at 44% of the time, which does not slow a job that catches up.
Three special cases each caught one way in which a trial went on too long ([CK-10](bugs/CK-10.md)), and the fault run still failed.

We gave the model late ticks, late freezes, starved runs, a finite speed, CPU use, and jobs that start under the floor. Of its 200,000 breaches, 11 were over half, and the worst kept 89%.
It showed three paths: a writer whose calls happened to match a cap in every tick, trials that the search kept interrupting, and a whole trial followed by a baseline 1.7 times too high.

**Decision.** Whenever a job moves bytes that have no baseline, it is taken to have done all the work that fell due since it last moved any, up to 1 s.
It may do 2.5 s of such work, and then waits 10 s. This reads only the clock, so trials, caps and freezes cannot get round it. Two of the special cases are deleted.

Each row is 100,000 seeds of 10 breaches. A breach's figure is the most that the job had kept since it began, at any time from 7.5 s on.

| Design | Over 50% | Over 40% | Worst |
|---|--:|--:|--:|
| All of it | 0 | 5 | 46% |
| Without the wait for unmeasured bytes | 25,741 | 33,027 | 114% |
| Without every job saving up for one backlog in the floor's first 4.3 s | 2 | 18 | 53% |
| Without capping a trial's baseline by the rate that the clock proves | 4 | 12 | 70% |

Two more parts cover events inside a breach, which that model lacks, and each has a test of its own.
The proven rate is handed to the keeper and the next agent, so a restart brings no fresh credit. A task that replaces another takes on its debt.

**What failed.**
- Credit that refilled with time. A lump, a 5 s freeze by the search and then a whole credit came to 47%.
- A wait of only what was owed, with fresh credit after it: 50%.
- Counting the 10 s wait in the trial's length, or taking the proven rate as the baseline with no allowance. Paced newcomers fell under the 5% that a test requires.
- Rejected without a run: no trial for bytes at all. A newcomer that runs flat out would keep about 8% for the whole breach.
- A wrong guess was that any new writer under the floor would show the bug. Of 40 real ones on the old code, the worst kept 26% of 7.6 s.

**Costs.**
- On the new code the worst of 40 such writers kept 37%. The usual case is looser than it was, and the worst case is bounded.
- A real writer and sender that arrived under the floor and ran flat out averaged 5 to 6% for their first 18 s, and then kept 20 to 38% of each 3 s.
- A job that uses the disk or network keeps 12% for the floor's first 4.3 s, where it kept 35%. The judge's totals did not move, and its largest loss of harvest in one scenario was 0.012.

**What is not bounded.** A job that catches up slowly looks as if it ran flat out, so its baseline can be too high. The model's worst seeds are of that kind, and its slowest job catches up at 30 times its rate.
A job whose backlog is over 1 s gets more than the clock assumes.
