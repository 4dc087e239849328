# PCD-1: a paced job kept over half of its rate, in small runs and then one large one

**Found by** CI: in the run of every fault, a sender kept 52% through a breach. A writer had done much the same once before ([K20](K20.md#a-paced-writer-at-the-floor)).

**How it showed.** Neither history was kept, and neither run repeated. In kept histories from a loaded machine, a sender under the floor gets 0.1 to 0.5 s of work done in one brief run after another,
and then all 1.1 s of its backlog in a run of the same length. On a quiet machine every run is the whole backlog.

**Cause.** Inferred from those histories, and not seen in the failed runs. The model shows it, and so did a model tester's real sender: 49 to 54% of its worst 5 s before the fix, and 30% after. A run is paid for afterwards, and only large runs were charged three times.
So small runs could take 35% all along, and the next run added a second's work: 57% of 5 s, or just half of the 7.6 s that the check judges, before any error in the baseline.

**Fix.** A job that has once moved bytes 1.8 times faster when thawed than when free has all of its bytes charged three times, for as long as the agent knows it. A thaw counts whether the floor is on or not.

**What would not do.**
- Charging three times whatever goes faster than the running time explains. A sender that runs flat out looks the same, since its socket buffers drain while it is frozen, and it fell to 10%.
- A share of 28%, which leaves room for a second's work in any 5 s. Jobs that run flat out fell to 21%, under the quarter that a test of the floor requires.
- A wrong guess was that the sender had been replaced as its host came back, and was on trial. The same faults leave it running.

**What is left.** The keeper and a new agent begin without that knowledge. A job that has never been seen to catch up can still keep 35% and one backlog, which is under half only over seven times that backlog ([RFL-2](RFL-2.md)).

**Test.** `so_is_one_that_gets_little_done_in_each_run_and_then_all_at_once`, seen to fail without the fix. The check, its limits and its seeds are unchanged.

**Cost.** Under the floor, a job that bursts when it is thawed keeps 12% of its disk and network use, where it could keep 35%.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
