# SEC-3: a whole copy of a compacted volume was refused

**Found by** a model tester, on the fix for [VOL-6](VOL-6.md), which caused it. It was never released.

**How it showed.** A stopped replica's files were made smaller, and then moved by the manual. It did not start until a note was deleted.

**Cause.** The copy was held to what the replica had left, and not to what was copied.

**Fix.** The old host counts the source when the move is ordered, and a copy that equals it is whole. File times were weighed: `rsync` gives a folder its time before its files, so they would pass a copy that was both compacted and broken off.

**Test.** `volume_orders::a_whole_copy_is_started_on_however_large_and_though_its_source_was_compacted`, which fails on the earlier program. The tester's script passes.

**Cost and limits.** As for VOL-6. A copy that is made smaller on its new host, or whose old host is silent, still needs the operator's word.
