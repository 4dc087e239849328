# CORE-1, CORE-2, K1: a founder on an old disk led alone, and won

**Found by** a model tester. K1 was known, in a narrower form.

**How it showed.** A founder started on a disk from before the others joined. With the others 3 s late, it told both that they had been
removed, and to empty the only two copies (CORE-1). Cut off for 15 s, it later followed the real leader with a ledger that differed for good (CORE-2).

**Cause.** The old disk passed the gate alone, and led under the cluster's own id. The others believed any leader's "removed", and Raft
does not compare entries below the commit index.

**What cannot be prevented.** Take a true cluster of one, and the same disk put back after others joined. The disk, the settings and the
silence of the network can be the same, bit for bit, for any length of time. The first must serve, so the second does too. Only something
outside the disk tells them apart: the server's settings, or a call from a peer.

**Other witnesses, and why none closes K1.** A fix must make the old disk refuse and the true cluster of one serve, so it needs a difference between them.

| Witness | Why not |
|---|---|
| Something that the founder writes when others join | The old disk is from before that |
| A file outside the data folder, or the boot id | It catches a folder that is copied back on the same machine, but goes back with a virtual machine, and is absent on a new one. Refusing when it is absent stops every cluster of one that is moved or rebooted |
| Hosts, relays or clients that knew the larger cluster | They can be down or cut off just as the peers are, and a new client knows nothing. They could only shorten the time until the fork is found |
| A longer wait, or a clock | No wait is long enough, and a true cluster of one may have been off for as long |
| The operator's word at each start of a lone server | Safe, but a cluster of one would no longer come back by itself after a power cut |
| A setting that the founder must have before others may join | That is `--join`, made compulsory. It breaks the released way to add servers, and settings go back with a virtual machine too |
| Replaying the fork's writes into the cluster | They were admitted against other budgets and names, and reads have missed them since. They are kept in `forked/` instead |

**Fix.**
- A founder whose log never had another member waits for the servers that `--join` or its record names. So does a server that was
  following another when it stopped. After a restore or a shrinking, `--join` is no evidence, since the manual leaves it in place.
- A server that passes the gate alone draws a new cluster id, and notes the index of that membership. Servers of two ids share no entry,
  vote, roll call or removal. So a fork cannot win or mix, even if it is never recognised.
- Every call carries the caller's committed membership. One under another id of the same epoch, later than the noted index, and with a
  seat for this server, proves a fork: only this server could have committed it. The server then keeps `state/` as `forked/`, starts its
  program again and rejoins empty. It logs an error, and `/v1/health` and `doctor` name the folder until it is taken away.
- A fork that has voters of its own stops instead. Nothing on a disk says which of two grown clusters is wanted.
- "Removed" counts only from a membership at least as late as the server's own.

**Tests.** `forks.rs` and `lineage.rs` in the consensus crate, with servers that must not be taken for a fork, and `old_disks.rs` on real
processes. Those of `old_disks.rs` fail against c88506b. Those of `forks.rs` that involve a fork fail without the new id. Both scripts pass.

**Cost.** A founder that is given `--join` before any other server has joined now waits, and says to leave it out. A model tester showed that this kept a cluster of one down after its upgrade. So a disk
that served alone under an earlier release is exempt, and is found out only at first contact; `every_stored_folder_and_backup_opens_whole` covers it. A joiner whose only
server restarts in mid-join starts again. An old disk that never led is also refilled from nothing. The record has four more fields in
format 3. Nothing on the path of a write.

**Left.** A fork that changed its own membership more often than the real cluster, and then restarted, is not recognised. It still mixes
with nobody, and `doctor` fails for it.

**Closed for clusters with a count.** The proof above assumes that a founder's early disk equals that of a true cluster of one. `--servers N` makes them differ
([the decision](../server-count.md)). All else here still applies to clusters without a count, or with a count of one.

**Guessed wrongly.** The first design compared memberships alone. That misses a fork that has taken a joiner, and wrongly condemns an
emptied founder while it replays its own early log. In the first build a joiner adopted the id of a server that was about to change it.

**Expected failure.** `tests/known-bugs/moves/core-1-old-disk-serves-alone.py` shows what is open.

**Later.** [Relays and hosts became witnesses](../witnesses.md). Only a cluster with no witness of the lost writes is still affected.
