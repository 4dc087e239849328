# LST-26: stop-first canaries never started on one seed

This was traced as [FPR-2](FPR-2.md), which has the fix.
