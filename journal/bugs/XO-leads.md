# Two wrong words about volumes

**Found by** a model tester, at 5d7a47e3, as leads.

**After a rollback, `volume remove --unused` took replicas' volumes.** A failed version had lowered `replicas`. A rollback keeps the present count, so those folders stayed marked as scaled away, on the word of a file that had failed.
A rollback now clears that mark from all of the job's folders. The cost is that folders which were scaled away earlier must then be removed with `--replica`.
The test is `unused_spares_the_replicas_that_a_rolled_back_version_left_out`.

**`volume accept` said that a moved replica would start, and it went on waiting.** An acceptance overrides the seal, and not the comparison with a move's source.
It is now refused while that comparison is due, and the refusal gives the `volume move --unverified` that waives it. Its answer no longer promises a start, since a replica may also be held or wait for a writer.
The test is `a_copy_that_would_still_be_compared_cannot_be_accepted`.

Both rules begin with cluster version 4.
