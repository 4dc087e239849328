# PUB-37: An `env_file` cannot use an earlier one's variable

**Found by** a model tester, at 5d7a47e3.

**Trigger.** first.env has `APP_ROOT=/srv/app`, where a volume is. second.env has `DATA_DIR=${APP_ROOT}/tmp/uploads`.

**Expected.** `/srv/app/tmp/uploads`.

**What happened.** `/tmp/uploads`, which is outside the volume. Compose also lets an env file use the service's `environment`, and `import` does not.

**Cause,** from reading the code. `compose/service.rs:129` looks only in the shell and `.env`. `compose/variables.rs:87` throws away the names that were not set, so the usual "nothing sets" note is missing.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-37-env-file-forgets-earlier-file.py) is expected to fail.
