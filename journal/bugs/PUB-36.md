# PUB-36: An override's `env_file` replaces the first file's

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `env_file: common.env` in compose.yaml, and `env_file: site.env` in its override.

**Expected.** The variables of both.

**What happened.** Those of common.env are gone.

**Cause,** from reading the code. `compose/merge.rs:23` joins them only if both are lists.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-36-override-drops-env-file.py) is expected to fail.
