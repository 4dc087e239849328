# Taking a deleted secret off the disk

## The problem

`grep` found a deleted secret in `log.redb`. The log is a ring of 48 MiB, which a quiet cluster may never go round. The value was
also in the snapshot until the next one was due.

## Options

| Option | Verdict |
|---|---|
| Encrypt each value, and delete its key | The keys need replicating and erasing in turn, outside the log, with the same guarantees |
| Overwrite the entry | A server that is behind would apply another entry than the others did |
| Snapshot, purge and delete the entries | redb copies on write and leaves freed pages as they are, so older copies of the page stay in the file |
| **Snapshot, purge, and copy what is left into a new file** | Chosen. Only the entries after the erasing one are copied, so it is short |

The state machine says which entry last erased something, and the log's file says from which index on it may hold traces. Each
server compares the two by itself, so one that was down, or crashed halfway, catches up. A write that is refused or repeated
counts as an erasure too, since its value is in the log and not in the state. So does the upgrade from format 1.

The cost is a snapshot on each server, and a follower that is behind at that moment gets a snapshot in place of entries. A server
rests 20 times as long as the work took, 30 s at most, so that a rotation of many secrets shares a few snapshots.

The file system's freed blocks are not overwritten: on flash or a copy-on-write file system, that would promise more than it does.

With three servers on a busy machine and one of them paused, a deleted value left the leader's files in 2.2 s.
