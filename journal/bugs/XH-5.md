# XH-5: One team's download gets another team's smaller job failed

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Team b's job fetches a file that takes the disk under its reserve. Team a's task holds 80 MiB, and writes no more.

**Expected.** Team b's task ends.

**What happened.** Team a's job was `failed` for good, with "it held 80 MiB". Team b's download had over 300 MiB by then, and went on. 2 of 2 runs showed it. With curl in team b's task, that task failed and team a's succeeded (1 control).

**Cause,** from reading the code. A download goes on until 320 MiB are free (`Shortage::looms_at`), far into the reserve. It belongs to no holder, so `Shortage::culprits` (`disk.rs`) blames the largest other job.

**Open.** [Its test](../../tests/known-bugs/moves/xh-5-download-fails-another-teams-job.py) is expected to fail.
