# APP-10: one good `ready` check replaced every old replica

**Found by** a model tester. c88506b has it too.

**How it showed.** The new version answered once and hung. No replica was ready for 50 s.

**Cause.** A replica is trusted after 2 s of readiness, and a default check takes up to 6 s to fail.

**Fix.** While a ready task's probe is unanswered or failing, its host vouches for no later moment of it.

**Test.** `a_ready_task_is_unconfirmed_from_its_first_unanswered_probe_until_one_passes`. It fails without the fix. The finder's script now passes.

**Cost and limits.** At first this held up every replica on the host: [RDP-3](RDP-3.md). A task that turns ready is asked again within 1 s, whatever its `interval`.
