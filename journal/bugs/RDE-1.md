# RDE-1, RDE-5: a copy without its note, or with more than its source, passed for whole

**Found by** a model tester, on the fix for [VOL-6](VOL-6.md).

**How it showed.** A copy onto a full disk had folders and no file. The replica started empty, and `--unused` deleted the source. So it did on half a copy of a folder from c88506b, which has no notes.
And a copy from before the stop passed, since a file had shrunk (RDE-5).

**Cause.** Only volumes with a note were counted and compared, and only a shortfall was a fault. A missing note was also the operator's word.

**Fix.** Every volume is counted, and any difference from the source stops the launch. The operator's word for that is a file that they create, which no copying can leave out by chance.

**Test.** `volume_orders::a_copy_that_differs_from_its_source_needs_an_operators_word_whatever_its_notes_say`, which fails on the earlier program. The tester's three cases pass.

**Cost and limits.** A copy that took the files off its source needs that word too. Contents are not compared: a stale copy with the same number of files and bytes passes.

**Replaced** by [checksums](../verified-copies.md), which close that limit. The operator's word is now `volume move --unverified`.
