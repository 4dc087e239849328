# ZA-1: a server served an old disk though its machine remembered later writes

**Found by** a model tester, at 743731aa.

**How it showed.** With the relay dead, restarted servers acknowledged a write and a revocation. Their disks then went back. The revoked token got a join token. Once the relay started, or was revoked as the error advised, they served without the write. Release 0.6.0 would not have acknowledged it.

**Cause.** `Recall::Lacked` only clears `is_remembered`, and refutes nothing. The machine's mark is then overwritten.

Open.
