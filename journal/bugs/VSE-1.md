# VSE-1: a restore stopped a service on a host that had gained a label

**Found by** a model tester, in the fix of [BOP-18](BOP-18.md). It was never released.

**How it showed.** The host enrolled again after the backup, with its label and one more. After the restore its replica with secrets was stopped, and stayed down.

**Cause.** The relays' list had one hash of all of a host's labels, so any change took them all away.

**Fix.** The list has a hash of each label, and only those that it lacks are taken away.

**Test.** `a_restore_keeps_the_labels_of_a_host_with_a_new_key_but_not_of_a_forgotten_one` now adds a label.

**Cost.** 32 bytes of the list for each label of a host that has enrolled again.

**Left.** A list that 0.4.0 signed has no hashes, so it cannot tell a new key from a new machine. A host that enrolled again under 0.4.0, after the backup, loses its labels. The changelog says to save a new backup.
For the same reason, a restore into an empty folder under a new authority passes no labels on (VSE-2). The manual's steps now put them in the join tokens.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
