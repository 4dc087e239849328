# FLR-1 to FLR-3: paced jobs kept over half of their rate in a breach

**Found by** a model tester, with real senders and writers on one host, each breach judged as the fault run's `paced jobs` check does.
All three remained after the fixes of [CK-10](CK-10.md).

| Bug | Cause | Breaches over half: before | After |
|---|---|--:|--:|
| FLR-1 | Each new agent gave a job with no saved speed a fresh trial. Speeds are saved a second or two late, so two restarts let the fault run's writer keep 75% | 4 of 10 | 0 |
| FLR-2 | A new agent counted windows as good before it had adopted its tasks or opened its tap, and lifted the floor in mid-breach | 17 of 20 | 0 |
| FLR-3 | A job that caught up at 1.7 times its rate was taken to be that fast, and kept 58% | 2 of 13 | 0 |

**Fix.**
- A job that moves bytes waits 10 s first: when the floor begins, when its holder changes, and after bytes with no baseline. At a change of holder, so does a job with no saved speed.
  Credit for bytes with no baseline runs out by the clock, 1.5 s after the first. The rule that saved up for a backlog, and the pacer for such bytes, are deleted.
- After a restart, no window counts until every task is adopted and the tap is open or refused.
- A baseline for bytes rises only as far as a 30 s mean that counts frozen time. That lowers it by a factor of 1.8 at most, since faster catching up counts as a burst.

**Tests.** `nor_do_agents_that_die_before_they_have_saved_its_speed` (74% before), `catching_up_gently_after_one_breach_does_not_raise_its_share_of_the_next` (57% before),
`no_backlog_gets_out_in_the_first_ten_seconds` and `a_new_agent_counts_no_window_as_good_that_it_could_not_see`.

**What failed.** Credit by the clock stretched the keeper's wait from 4 s to 10 s, which only made the next lump larger, so that wait now ends the credit.
An existing test also showed that a replacement task could run two ticks in spite of its debt, because its first, frozen tick counted as a run.

**Cost.**
- A floor of under 10 s stops every job that uses the disk or network. The judge's harvest fell from 0.788 to 0.787, and its `jittery-writer/0` from 0.835 to 0.711.
- A service that needs such a job's lock file waits 10 s or more. With an unseen lock, the longest outage was 22.8 s against 4.3 s before, in one run each.
  The wait also made the deadlock of [FLR-6](FLR-6.md) likelier.
- Any job whose speed was never measured is frozen for up to 10 s when the agent dies.
- The fault run's `paced jobs` check is unchanged but now shows less, since its breaches of 10 s fit inside the first wait.

**Left.** [FLR-4](FLR-4.md), [FLR-8](FLR-8.md) and [RFL-2](RFL-2.md). A job's speed can also be too high if it catches up gently in its trial, or at over 1.8 times its rate for more than 2 s.
