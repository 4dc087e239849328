# LST-1: secrets are stored in plain text

**Found by** a model. The record does not say how.

**How it shows.** They are on the servers' disks, in backups, and in a private file for each task. [Security](../../docs/security.md) says so.

**State.** Open. Encryption at rest would be a new feature. No fix was tried.

**Expected failure.** `tests/known-bugs/moves/lst-1-secrets-are-stored-in-plain-text.py` shows what is open.
