# RZ5-1: the manual and a refusal were wrong about `--unused` after a rollback

**Found by** a model tester, who tried to break the fix of [RL5-1](RL5-1.md).

**How it showed.** After a rollback, `scale` to the present count changed nothing, and `--unused` was still refused. The refusal did not name plain `--replica`.

**Cause.** Only a new version states the count, and the manual did not say so.

**Fix.** The manual and the refusal say so, and name the way that works.

**Test.** None, since only text changed.
