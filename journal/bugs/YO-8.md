# YO-8: a forked server's list of revocations takes the place of the real cluster's

**Found by** a model tester, at 5d7a47e3.

**How it showed.** On that disk, run `revoke relay r1`, as the error advises, and then start the others. Or, with `--token`: use a disk from before the relay, make 150 tokens and revoke one, start the others, and later restore a backup into an empty folder.
The real cluster had no event that revokes r1, yet r1 was refused, its host was still cut off after 40 s, and `doctor` exited with 0. With `--token`, an admin token that the real cluster had revoked worked after the restore.

**Cause,** from reading the code. The move to `forked` (crates/node/consensus/src/disk/folder.rs:117) leaves `tls/revoked` in place. A register names only its epoch and index, so the fork's higher index replaces the real list (crates/node/transport/src/register.rs:61), and is heeded (crates/node/server/src/revocations.rs:208).

Open.
