# LOP-5: the repeat of a lost team's `volume remove` gets 404

**Found by** a model tester.

**Cause.** The server's `Scope::of` accepts an unknown team only while that has volumes, and runs before the key is looked up. That exception came with the fix of FOP-3. Before it, the first request failed too.

**Open,** with no expected failure.
