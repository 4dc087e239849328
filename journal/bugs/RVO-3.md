# RVO-3: choosing the right copy after a restore needed `--force`

**Found by** a model tester. The fix of [BOP-9](BOP-9.md) caused it, and it was never released.

**How it showed.** The latest folder was already the home, beside a stale spare with a higher number. After `volume move --copy` had named the home, `volume resume` gave the same refusal.

**Cause.** A choice is recorded by giving the folder the highest number, but an order that named the home only confirmed it.

**Fix.** If a spare would still seem newer, `--copy` gives the home a new number, as it does to a spare.

**Test.** `after_a_restore_the_operator_chooses_between_the_highest_copy_and_the_last_used` in the planner's `volume_orders.rs`. It used to pass `--force` in this case.

**Cost and limits.** That choice needs the job to be stopped, like any other. A home that is still arriving keeps its number, so that its move is still verified, and may need `--force`.
