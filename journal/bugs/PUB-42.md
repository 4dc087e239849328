# PUB-42: A mount that an override replaces stays

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The first file binds `./dev` at `/etc/app.d`, and the second binds `./live` there.

**Expected.** The files of `./live` alone.

**What happened.** `dev/no-login.conf` is mounted too.

**Cause,** from reading the code. `compose/merge.rs:23` joins the lists. Compose merges them by the target path.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-42-replaced-folder-stays-mounted.py) is expected to fail.
