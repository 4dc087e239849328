# GHO-7: an emptied volume is not missed if a child outlived the main process

**Found by** a model tester.

**How it showed.** The replica ended while its agent was down, and its `sleep` a moment later. Its files were then deleted, and it started empty.

**Cause.** The keeper looks at the cgroup only once, when the main process ends. This is a remainder of [BOP-22](BOP-22.md).

**Open.** No fix has been tried. The keeper would have to stay until the cgroup is empty.

**Test.** `gho-7-child-hides-an-emptied-volume.py` in `tests/known-bugs/moves`, expected to fail.

**Since 0.6.0.** [Seals](../volume-seals.md) replace this mechanism, and close what was left as far as any can.
