# ZK-8: the warden of a stalled watch undoes the owner's pause

**Found by** a model tester.

**How it showed.** `watch --enforce` was stopped during one of its freezes, and the owner then paused the cgroup. It was thawed. The manual says that such a pause always stands. Release 0.6.0 has it too.

**Cause.** Only the watch hears of the owner's writes.

**State.** Open.
