# GFI-6: a dead first address fails a ready check

**Found by** a model tester.

**How it showed.** A `ready` check fails if the first address of its host's name is dead.

**Cause.** The probe tries addresses in turn under one timeout.

**Open,** with no expected failure. There was no time to try a fix.
