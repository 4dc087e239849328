# DEP-6: a drain moved a stop-first successor for ever

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** One that exited was moved 29 times in 40 s.

**Cause.** A replica counted as untried if it started after the last move, as every stop-first one does.

**Fix.** A replacement is moved only while the old replica runs.

**Tests.** `turns::a_drain_lets_a_stop_first_successor_take_its_time`, seen to fail without the fix.

**Cost and limits.** A stop-first successor that fails by its host's fault stays there, as at c88506b, and is named as the blocker.
