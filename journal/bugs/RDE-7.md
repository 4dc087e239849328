# RDE-7: a copy that took exactly half off its source passed for whole

**Found by** a model tester, on the fix for [RDE-1](RDE-1.md), which caused it. It was never released.

**How it showed.** `rsync --remove-source-files` moved four of eight equal files. The replica started on them, and `--unused` deleted the rest.

**Cause.** The two ends were equal. That the copy had taken the source's note too was not noticed.

**Fix.** A source that has a folder of notes, but none for the volume, reports no size, so no copy equals it. Comparing the copy with what the replica left would refuse a source that was compacted.

**Test.** A fourth case in `volume_orders::a_copy_that_differs_from_its_source_needs_an_operators_word_whatever_its_notes_say`, which failed without the fix.

**Cost and limits.** A move needs the operator's word if the source's note was deleted or could not be written. A folder from c88506b has no notes, so an exact half of one still passes.

**Replaced** by [checksums](../verified-copies.md), which close that limit. The operator's word is now `volume move --unverified`.
