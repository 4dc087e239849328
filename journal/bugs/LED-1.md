# LED-1: a founder whose `--join` named servers that had yet to join never served

**Found by** a model tester, on the fix for [CORE-1](CORE-1.md), which caused it.

**How it showed.** A cluster of one that had run so under c88506b stayed down after its upgrade. A new founder with that setting issued no join tokens.

**Cause.** A founder now waits for the servers that its `--join` names, since they may hold a later history.

**Fix.** A disk that served alone under an earlier release does not wait. A new founder still does, on purpose: its disk and settings are exactly those of one that was
put back to an old disk. It says to leave `--join` out, and the changelog has that step.

**Test.** `stored::every_stored_folder_and_backup_opens_whole` starts each stored folder with a `--join` that nobody answers.

**Cost.** An old disk from an earlier release is found out only at first contact.
