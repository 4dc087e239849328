# USE-6: one `logs` command made a healthy host silent

**Found by** a model tester, at c88506b.

**How it showed.** `logs` of 200 tasks on one host asked for 8 MiB at once, and failed.

**Cause.** That of [FLT-1](FLT-1.md).

**Fix.** The same. The command also has two requests in flight, and not four.

**Test.** That of FLT-1. The finder's script shows the bug before, and not after.

**Cost and limits.** None beyond FLT-1's.
