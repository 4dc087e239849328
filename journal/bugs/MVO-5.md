# MVO-5: a paused keeper hides an emptied volume

**Found by** a model tester.

**How it showed.** With the keeper paused, a replica ended and its volume was emptied. The replica started empty.

**Cause.** The keeper dates the task's end by its own waking.

**Open,** with no expected failure.
