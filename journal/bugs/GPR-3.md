# GPR-3: an old replica's outages excuse a failing successor

**Found by** a model tester.

**How it showed.** If requests are few, an old replica's past outages can let a drain accept a successor that fails most of them.

**Cause.** By reading, `Lapses::excuse` allows four times the old replica's share of misses over its whole life.

**Open.** Its script is in `tests/known-bugs/moves`. There was no time to try a fix.
