# RH5-1: a job whose image has `WORKDIR /`, and that writes a relative path, fails after the upgrade

**Found by** a model tester, who tried to break the fix of [CLT-1](CLT-1.md).

**How it showed.** The job ran in `/task` before. At its first restart it began in `/`, could not write, and exited again and again.

**Cause.** The fix itself. The manual has always said that an image's `WORKDIR` is its current folder, and this job relied on that being untrue.

**Fix.** The fix stays, and the changelog has the upgrade step.

**Test.** None, since only text changed.
