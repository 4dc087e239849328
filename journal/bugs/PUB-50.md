# PUB-50: A bound file becomes an empty volume

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `type: bind` and `source: app.conf`, with no `./`.

**Expected.** The file is mounted.

**What happened.** A volume `app-conf` at `/etc/app.conf`. The note calls it a volume that starts empty, and nothing is marked `to fix`.

**Cause,** from reading the code. `compose/mounts.rs:95` goes by the source's spelling, and ignores `type`.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-50-bound-file-becomes-empty-volume.py) is expected to fail.
