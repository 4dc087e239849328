# RUP-1, RUP-2, RUP-3: what the fixes of the upgrade left or caused

**Found by** a model tester. All three are open, with no fix tried and no test. The fixes stay, since the bugs that they mend were worse.

| Id | What happens | Cause | Likely fix |
|---|---|---|---|
| RUP-1 | A restore leaves the backup's tokens suspended, although every relay has reported. It takes an earlier restore that ended with `token resume` or a new authority, and no `volume resume` | [TOP-3](TOP-3.md)'s fix carries that restore's gap on | Carry it for tokens only while some are suspended |
| RUP-2 | An agent that becomes root with the same `--task-dir` and `--data-dir` adopts the old user's keeper, and new tasks fail | [TOP-8](TOP-8.md)'s check returns early for the host's own folder | Check that folder's owner first |
| RUP-3 | A host that loses root after the upgrade still gets the secrets of tasks that 0.3.0 placed there | [TOP-2](TOP-2.md)'s fix exempts every task from before the upgrade | Exempt only those whose host had no root then |
