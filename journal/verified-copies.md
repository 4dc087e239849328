# Proving a copy, and distrusting a restore

## The problem

A model tester copied a stopped PostgreSQL volume, ran the database again, changed a balance from 100 to 250, and moved the replica to the
old copy. It served 100. The move compared counts of files and bytes, and PostgreSQL rewrites pages in place. That check had been patched five
times ([VOL-6](bugs/VOL-6.md), [RDE-1](bugs/RDE-1.md), [RDE-7](bugs/RDE-7.md), [RAG-3](bugs/RAG-3.md), [OPT-6](bugs/OPT-6.md)), and each patch left a case.

Restores had the same shape of fault. Where a restored cluster could not know something, it assumed that nothing had happened
([K39](bugs/K39.md), [OPT-2](bugs/OPT-2.md)). The ledger kept all this in 14 sets and flags, which the simulator did not run.

The options were weighed by their failure cases. Only the chosen ones were built.

## Copies

| Option | Verdict |
|---|---|
| Counts, sizes and change times | None identifies contents. Deleted |
| A checksum at every stop, so that a dead host's copy can be checked | Reads the whole volume at every restart and deploy, and a host that dies has not stopped |
| Tailbound copies the folder itself | Needs the same checksum, a channel between hosts and safe unpacking as root. It can come later |
| Verify first, and switch the home only then | The order would have to wait for minutes, and the copy can still change before the launch |
| **Checksum the source at the order, and the copy just before its first launch** | Chosen. A copy that becomes whole is started with no further step |

A source must be the very folder that the replica last ran on. Otherwise a copy of a bare mount point would equal its source.

A file `.arrived`, with the folder's new name, ends the comparison. The earlier rule skipped it when the inode was the noted one, which a
snapshot of a block device would have passed.

A move from a copy that no replica has started on is refused. Inheriting the first source's checksum looked simpler, but the ledger cannot
know that the replica never wrote to the copy: the report may have been lost, or a restore may have forgotten it.

Every launch syncs. Up to 2,000 entries are synced one by one, since `syncfs` also waits for neighbours' writes.

## What `--unused` may take

The old rule took whatever was not needed, with a growing list of exceptions. Now a folder is unused only through an event that says so: a user
lowers the count past it, a task runs on its verified copy, or an operator abandons it. A restore forgets all three. That also settles
[RZ5-2](bugs/RZ5-2.md), where `scale db 2` after a rollback to one made the third replica's data unused.

## Restores

| Option | Verdict |
|---|---|
| Resume the tokens on the first relay's list | That relay may have been down at the revocation |
| Count the relays that connect to a server | A lower relay never does, and a relay that was reinstalled connects with no list |
| **Each relay signs a summary of the lists that it holds** | Chosen. The leader counts a relay once it has committed lists that cover the summary |
| 503 for a suspended token | Clients would retry, but a revoked token would look like an outage. It is 401 with its own code, which Tailbound's client retries |
| Suspend tokens after `--recover` too | Not done. The survivor has its own list, and the operator is in the middle of an outage. A revocation that only the lost servers had returns with a relay |

## Wrong guesses

- I first had `move --copy N` always compare with the present home. The random test in `planner/tests/decisions/volume_disks.rs` showed that after a
  restore the home may be the stale folder. The message would then have told the operator to overwrite the good one. While volumes are held, a named copy now stands.
- I dropped the refusal of a copy that "would merge", since the checksum covers it. In the same test the modelled operator then copied a refused copy back
  over its source, as nothing showed that it was unverified. `volume list` now marks it `(arriving)`, and `volume move` says to leave the source alone.

## Checks

The simulator's scenario `volumes` passed 3,000 seeds. To see that it can fail, five rules were taken out in turn:

| Without | Seeds of 300 that failed | How |
|---|--:|---|
| The comparison of a copy | 33 | A replica ran without its latest data |
| The hold after a restore | 19 | The same, or it ran twice |
| The wait for hosts that joined after the backup | 8 | The same, or it ran twice |
| The wait before a removed source is deleted | 48 | The only copy was deleted, or the replica never started |
| The refusal to move a running replica (with the move left unverified) | 181 | A replica ran without its latest data |

The 273a428 program ordered a move to a stale copy of the same size, and the removal of its source. After the upgrade the replica refused the copy, the
source was a spare, and the replica started by itself once the copy was put right.

## What was lost

The counts also caught some half copies that were put in place with no `volume move`, as when a backup is put back. Nothing checks those now.
A copy that differs is read again at each retry of the launch. The time of a checksum and of the sync was not measured.
