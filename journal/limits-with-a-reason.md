# Which limits have no reason

## The problem

Where idle priority holds, Tailbound should finish 0.95 of its work, and 0.97 on `real-many`. It finished about 0.8 there, with no bad window under either policy.

A model made the runs below, **one for each row**, in release builds on 32-CPU AMD EPYC VMs with cgroup v1. A counter that was not kept put each task's lost time down to the limit that took it.
Work is in CPU seconds, and includes the units of unfinished tasks. It varies by about a tenth with which tasks happen to run.

| Scenario | Policy | Work | Batch work's CPU | Task time lost to experiments | To freezes | To the floor | Bad windows |
|---|---|--:|--:|--:|--:|--:|--:|
| `real-many`, seed 1, 40 s | Idle priority | 449 | 73% | | | | 0 |
| | As it was | 357 | 59% | 14.5% | 0.4% | 2.6% | 0 |
| | A task for each CPU | 369 | 64% | 7.4% | 0 | 0 | 0 |
| `real-many`, seed 2, 45 s | Idle priority | 426 | 71% | | | | 0 |
| | As it was | 329 | 56% | 18.2% | 4.2% | 0 | 0 |
| | **No experiment for strain alone** | 344 | 60% | 9.0% | 0.9% | 0 | 0 |
| The same on a later build and another VM | Idle priority | 480 | 70% | | | | 0 |
| | Experiments only within their credit, once 70% of a window's misses are spent | 383 | 62% | 5.0% | 2.3% | 0 | 0 |
| `harbor`, seed 1, 50 s | Idle priority | 488 | 59% | | | | 28 of 216 |
| | As it was | 445 | 48% | 4.9% | 0.6% | 5.3% | 8 |
| | The search sleeps through brief stalls | 409 | 44% | 1.0% | 2.5% | 3.5% | 4 |
| | The same, with a task for each CPU | 386 | 46% | 2.7% | 2.0% | 9.0% | 6 |

I expected too few tasks to explain `real-many`, and findings and the curb to explain `harbor`. Neither did. No finding or curb took any time in these runs: **the loss is experiments.**
A tail that had used two thirds of its slack, which the search calls strain, started them though no request was late. Each new job then began at 0.05 cores, and with 15 services one was nearly always strained.

## The options

| Option | Result |
|---|---|
| **Strain starts experiments only within 18 s of an alarm, after a finding, or for a service that waits for a device** | Chosen. It halved their cost in one pair of runs, for a gain in work that is within the noise. The judge holds the same 177 of 196 cases |
| Nothing is sought until half of a window's allowed misses are spent | The judge holds 177 or 178. Two of the controller's tests fail: innocent jobs lose more beside a service of 50 requests a second, and beside hiccups |
| Experiments stop when their credit is spent, new jobs' slow starts included | On the judge, work where idle priority holds rises from 0.934 to 0.943, and the worst case from 0.31 to 0.60. It holds 176, and fails one of the controller's tests |
| For a routed service, the search sleeps until trouble lasts 0.5 s or recurs | It removed most experiments on `harbor`, and gained no work. A host does not know which of its tasks are routed, so it was not built further |
| A task for each CPU, as the rival runs | No gain, and more floors on `harbor` |

**The goals are missed:** `real-many` is at 0.81. The experiments that are left follow alarms that break no window.
Stricter reasons halved them again and gave 0.80, so they are not the whole gap. Batch work then had 0.88 of the rival's CPU time, and did 0.90 as much in each CPU second.
The mix differed: Tailbound ran 80 CPU seconds of `fill`, which streams through memory, and the rival 2. I infer that this slowed the other tasks, so runs this short cannot judge a goal of 0.97.
On `harbor` the floor and Tailbound's own CPU, 3.6% of the hosts', already cost over a tenth of the batch work.
