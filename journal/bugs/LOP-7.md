# LOP-7: an agent without root that restarted with another `TMPDIR` lost its tasks

**Found by** a model tester.

**How it showed.** Its replica got no SIGTERM, and every launch failed with "cannot open .../task-2".

**Cause.** The records of the tasks' sessions are in the temporary folder. The keeper went on with the old one, and nothing told the new agent of it.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
