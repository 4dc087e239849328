# FLT-8: an assignment that took 2 s on a narrow link never arrived

**Found by** a model tester, at c88506b.

**How it showed.** At 10 Mbit/s, 93 MB went down the link in vain for an assignment of 2.4 MB.

**Cause.** Pulses waited behind it, so the relay took the server for dead and dropped the half-read frame.

**Fix.** The pieces of [FLT-2](FLT-2.md). Any message for a host also shows that the parent lives.

**Test.** Those of FLT-2, which have no narrow link. The finder's script has one, and shows the bug before, and not after.

**Cost and limits.** Those of FLT-2.
