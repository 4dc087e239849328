# OPR-1: the steps for going back did not work

**Found by** a model tester, in the changelog.

**How it showed.** Their drain could not work, since the upgraded agents cannot talk to restored servers. Their one `--volume-dir` missed other hosts' volumes.

**Cause.** The steps had never been tried.

**Fix.** They now stop the jobs first, and have the operator put each volume where the earlier release looks. That also covers a volume that was moved since the backup, which the same tester showed starting on old data (OPR-7).

**Test.** None yet.

**Cost and limits.** Going back stops all work.
