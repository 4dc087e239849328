# MVO-6: an agent's restart undoes an operator's waiver

**Found by** a model tester.

**How it showed.** An operator accepted an emptied volume, the launch had to pull an image, and the agent restarted meanwhile. The replica waited again.

**Cause.** The new agent uses the keeper's note of the launch before.

**Open,** with no expected failure.
