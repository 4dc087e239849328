# LED-2: after a restore or recovery, two clusters acknowledged writes for good

**Found by** a model tester, on the fix for [OPS-10](OPS-10.md), which caused it. That file has the fix, its test and its cost.

**How it showed.** A cut-off server was recovered without `--stop-old-servers`. After the network healed, it and the old majority both answered 200, and `doctor` passed.

**Cause.** Servers of two epochs ignored each other altogether.
