# PUB-55: A mounted folder does not hide the image's files

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A ConfigMap is mounted at `/etc/site.d`, where the image has `default.conf`.

**Expected.** The folder holds the ConfigMap's files alone.

**What happened.** In a real container, it held `default.conf` too.

**Cause,** from reading the code. `kubernetes/settings.rs:192` and `compose/mounts.rs:142` mount each file by itself.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-55-folder-mount-hides-nothing.py) is expected to fail.
