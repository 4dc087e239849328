# RZ5-2: after a rollback, any new count lets `--unused` take the replicas beyond it

**Found by** a model tester, who tried to break the fix of [RL5-1](RL5-1.md).

**How it showed.** A version with three replicas was rolled back to one. After `scale db 2`, `--unused` deleted the third's data.

**Judged** to be the rule: the user has said two, and the job would not get the third back. The manual could be read otherwise, and now says so plainly. The tester called it a loss of data.

**Test.** None, since only text changed.
