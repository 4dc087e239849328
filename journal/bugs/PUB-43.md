# PUB-43: One volume at two paths becomes two volumes

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `uploads:/app/storage/uploads` and `uploads:/app/public/files`, in one service.

**Expected.** Both paths show the same files, or a note says that they will not.

**What happened.** The volumes `uploads` and `uploads-2`. The only note is the usual one, that a volume starts empty.

**Cause,** from reading the code. `compose/mounts.rs:99`. `kubernetes/settings.rs:139` likewise makes a new volume for each `subPath`, and the note on shared volumes compares only those new names.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-43-one-volume-becomes-two.py) is expected to fail.
