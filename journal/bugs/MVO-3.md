# MVO-3: a volume that was emptied during an image's pull was served

**Found by** a model tester.

**How it showed.** A stopped replica was applied with an image that had to be pulled. Its files were deleted meanwhile, and it started empty.

**Cause.** `volumes/opening.rs` checked the volume and removed its mark before the pull, and nothing looked again. A `fetch` had the same gap.

**Open,** with no expected failure. A fix was written and [not landed](../unlanded-fixes.md).
