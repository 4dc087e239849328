# GFI-5: a lone replica that hangs on every included request rolls out

**Found by** a model tester.

**How it showed.** A version with one replica can roll out although every request that `spans.include` names hangs.

**Cause.** Not traced. It showed in 7 of 7 runs with a span's name, and in 2 of 3 with a path.

**Open,** with no expected failure. There was no time to try a fix.
