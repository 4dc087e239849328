# The simulator

## The problem

The promises fail in rare orders of events: a digest from before a pause, a grant drafted before a failover, a refill
between two resends. A test with real processes takes seconds to try one order, and cannot repeat it. It also cannot know
the truth, such as when a measurement was really taken.

## Options

| Option | Why not |
|---|---|
| The whole daemons under turmoil or madsim | Both build. But openraft's authors needed forks of turmoil and futures-util for exact replay, and redb, TLS, threads and cgroups would each need a stand-in. Not tried further |
| The cores over one shared, perfect log | No deposed leader, no minority side and no gate, which is where the first two promises are at risk. Not built |
| **The cores over a small Raft, on one event queue** | Chosen |

The stand-in is 400 lines. It costs us any sight of openraft, the disk and the daemons' loops. So the consensus crate has a
storm of random crashes, wipes and rollbacks against the real library, and the chaos runs use real processes.

Each committed entry is applied once and shared by the servers, which must present the same entry at each index. That keeps a
seed to about a twentieth of a CPU-second. Replicas that apply differently would show as a seed that does not replay.

## What it found

The first few thousand seeds found four bugs, all by the checks at the end of a run.

| Bug | Seeds | Cause |
|---|---|---|
| Request counters rose by up to 11% too much | 17 of 4,000 | A replica copied a peer's history, which lacked deltas that it had counted. The host resent them, and they were added again |
| Two harmful jobs traded hosts every 3 to 4 s, for ever | 4 of 6,000 | Each swap promised a gain from the partner's side, and each restarted two tasks, so none finished |
| A harmless job stayed frozen for over 400 s | 2 of 6,000 | It was on trial when a capped neighbour spiked, and a cap of zero was never tried again |
| The search for a culprit hung, with every suspect frozen | 9 of 1,500 | A trial allowed less CPU than the smallest quota, so the job was always in debt, and the trial waited for the debt to clear |

The last appeared minutes after the commit that caused it. The third is a wrong verdict rather than a broken rule, and
convergence for a while excused any job that a host had convicted.

Then 100,000 seeds at eb4aa55 found three more, none of which had shown in the 4,000 before. They took 75 CPU-minutes on two
VMs of 8 AMD EPYC cores, and simulated 106 days with 2.7 million faults, 419,000 elections and 23.6 million entries.

| Bug | Seeds | Cause |
|---|---|---|
| A stop hit another job's task | 2 | Two writes to one service shared an entry, and the second named a task id that the first would get. The other lane committed first and took that id |
| A breach with no throttle | 1 | The task exited between the end of its second bad window and the verdict, and its windows went with it |
| A harmful job made next to no progress | 1 | It was tried at nearly full speed and frozen again. We did not get to the bottom of it |

The first showed only as a batch job that ended one task short. A direct check, and clients that write to one service in
bursts, made it 1 seed in 5,000, and showed that it could stop another service's replica too. After the fix
(7e87118), 20,000 seeds passed.

A second run of 100,000, on 7af1a0e, failed four seeds.

- Three said again that a change had hit another job's task. The command was a repeat of a key, so it was answered with the
  first outcome and never applied. The check was wrong, and now skips such commands.
- One said that a growth had claimed an age of zero. It was a shrink after a growth in the same entry. We first called that
  a false alarm too and changed the check, but a review of the change showed that the shrink is a real growth if the first
  resize is not applied. The check was restored, and a shrink now records the true age.

The same seeds then all passed. The job that made no progress did not show again, but its cause was never found.

## One home for the lanes

The simulator began with its own copy of the leader's two lanes, because the real ones mixed their rules with awaiting Raft. The
copy had no scout, committed every repeated report, and never dismissed a forgotten host.

| Option | Why not |
|---|---|
| Run the real async lanes on a paused tokio clock | Raft, the hub and the channels would each need a trait, and replay would rest on tokio's order of polling |
| A pure lane that takes `now` once for each turn | A turn can plan for 100 ms, so its later grants would record ages that are too small |
| **A pure lane that asks its caller for the time and the fleet before each decision** | Chosen: `core/lanes` (9acad91) |

What is left in each driver is waiting: for work, for the quorum and for the commit. The simulator's clock stands still during a
turn, so the time slices have tests of their own.

The first run on the real lanes failed 333 of 1,500 seeds. A forgotten host is sent a refusal and an empty assignment together; if
the assignment comes first, the host stops asking and ignores the refusal. Its tasks still end, so no promise was broken, but the
simulated operator waited for the refusal before reinstalling it. That operator now acts on either. A real host also learns that
its certificate is revoked, which the simulator does not model.

**Convergence was then tightened.** With no excuse for convicted jobs, 18 of 2,000 seeds failed. The simulator knows the truth, so a
task is now excused only if it really is a hog, and a service that it hurts still runs on its machine (b112e50). All 2,000 pass, so
each of the 18 was held back rightly.

In 25,000 seeds, three then failed. The victim had been redeployed as a program that the hog does not hurt, and the host kept the
hog at 3% for minutes, since it retries a harmful level only every 1,100 s. A hog now gets that long, and all three finish. Our
first version gave the extra time to every other lack as well, which a review caught.

Of 100,000 seeds at 4252e35, three fail the tighter check, and we left them failing. In each, a host convicts a job that does no
harm, and holds it at 3 to 9% until the seed gives up. The old check excused exactly this. It costs batch work and breaks no
promise. The controller is not fixed.

## Can it fail?

With each of `crates/lab/chaos/planted` applied:

| Planted bug | Seeds of 300 that fail | How |
|---|---|---|
| Budgets checked only in the planner | 84 | The audit |
| The gate off | 12 | An index is committed twice |
| Age from the host's wall clock | 172 | 90 claim less than the true age; 82 never see fresh data |
| A throttle that needs the leader | 29 | The work goes on |
| Acknowledging before the sync | Out of its sight | The disk is modelled |

## Wrong guesses

- **The first version was too kind.** It saw one ledger conflict in 200 seeds, because a lane waits for its last entry. A
  lane that gives up on a slow commit plans the next from the same ledger, and modelling that gave 1,107 in 4,000.
- **The first throttle check hardly noticed a missing floor:** 1 seed of 300. The search's freeze and the servers' order each
  gave the 2 s that it asked for. Demanding the throttle for as long as the breach lasts made it 9.
- That demand then failed 124 of 3,000 seeds with nothing wrong. A job that is present for one tick cannot run for half of
  it, so the check allows one tick.
- **Convergence first meant only that the books balance.** Three of the first four bugs appeared when it also had to finish the
  batch work. A fixed deadline then failed queues that were merely long, so it runs from the last finished task.
