# PUB-41: `COMPOSE_FILE` in `.env` is ignored

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `import FOLDER`, whose `.env` has `COMPOSE_FILE=compose.yaml:compose.live.yaml`. The folder also has a developer's override.

**Expected.** The files that Compose runs, or a note or refusal that names `COMPOSE_FILE`.

**What happened.** 1 replica in place of 3, with the override's `SKIP_LOGIN=true`. The manual says that the override is read, but not that this variable is ignored.

**Cause,** from reading the code. `crates/tailbound/src/import.rs:67`.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-41-compose-file-is-ignored.py) is expected to fail.
