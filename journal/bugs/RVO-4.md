# RVO-4: a restore within 10 seconds of a host's question does not cancel a removal

**Open. Found by** a model tester, in a review of the fix of [BOP-21](BOP-21.md).

**How it showed.** A host asked whether a removal still stood, and was paused. The servers said yes, and were then restored from an earlier backup.
The host woke less than 10 seconds after asking, and deleted the folder, which was listed as `kept`.

**Cause.** The answer is good for 10 seconds, and a restored server does not wait for that time to pass.

**Why no fix keeps the folder.** Some last message lets the host delete, and the host may be out of reach from then on. A restore could wait out the 10 seconds, but the folder would be deleted all the same,
and the backup would still list it. That is the outcome of any removal between a backup and its restore, and the replica waits and does not start empty.
There is no expected failure. [The manual](../../docs/volumes.md#looking-and-removing) states the limit.

**Later.** `volume list` marks such a folder as missing once its host has reported.
