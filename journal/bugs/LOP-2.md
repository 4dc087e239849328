# LOP-2: without root, a cleaner of `/tmp` hid a task

**Found by** a model tester.

**How it showed.** After `systemd-tmpfiles --clean`, a `restart` sent no SIGTERM, and the volume had two writers.

**Cause.** The records of the tasks' sessions are in the temporary folder, and were not locked against tmpfiles as the task folder and the volumes are.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
