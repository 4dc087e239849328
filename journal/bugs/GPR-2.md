# GPR-2: `--wait` does not end for a first version that hangs

**Found by** a model tester.

**How it showed.** `apply --wait` does not end for a first version that has only a `live` check, and hangs soon after each start.

**Cause.** Since the fix of [FPR-1](FPR-1.md), the agent leaves the hang out of a launch's life, but the ledger's `stint` counts it. That fix stays, since 0.5.0 exited with 0 here.

**Open.** Its script is in `tests/known-bugs/moves`. There was no time to try a fix.
