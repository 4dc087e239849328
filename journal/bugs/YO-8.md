# YO-8: a forked server's list of revocations takes the place of the real cluster's

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A server starts on a disk from when it was alone, while the other nodes are down. It takes a reboot or another machine, since an old disk is refused within one boot. There, run `revoke relay r1`, as the error advises, and then start the others. Or, with `--token`: use a disk from before the relay, make 150 tokens and revoke one, start the others, and later restore a backup into an empty folder.

**Expected.** The fork's writes stay in `raft/forked`, and the real cluster's revocations hold.

**What happened.** The real cluster had no event that revokes r1, yet r1 was refused, its host was still cut off after 40 s, and `doctor` exited with 0. With `--token`, an admin token that the real cluster had revoked worked after the restore.

**Runs.** Each form showed in 3 runs of 3, and each form's control passed twice.

**Cause,** from reading the code. The move to `forked` (crates/node/consensus/src/disk/folder.rs:117) leaves `tls/revoked` in place. A register names only its epoch and index, so the fork's higher index replaces the real list (crates/node/transport/src/register.rs:61), and is heeded (crates/node/server/src/revocations.rs:208).

**Open.** [Its test](../../tests/known-bugs/moves/yo-8-forked-revocations-reach-the-cluster.py) is expected to fail.
