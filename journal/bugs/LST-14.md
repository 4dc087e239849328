# LST-14: an agent's death lets a hung version pass `--wait`

This was traced as [FPR-1](FPR-1.md), which has the fix.
