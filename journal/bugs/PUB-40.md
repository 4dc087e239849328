# PUB-40: A word that begins with # ends the command

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `command: "notify --channel #alerts --dry-run"`.

**Expected.** Four words.

**What happened.** `notify --channel`.

**Cause,** from reading the code. `compose/service.rs:90` uses `shlex::split`, which takes it for a comment. Compose does not.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-40-hash-cuts-command.py) is expected to fail.
