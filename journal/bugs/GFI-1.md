# GFI-1: patterns with a star inside are refused

**Found by** a model tester.

**How it showed.** Job files refuse `{*name}`, `*name`, `{name:.*}` and `:name(.*)` in `spans`, though the manual lists them.

**Cause.** The reader's `span_name` allows a star only at the end. The test of [RFI-3](RFI-3.md) skips the reader.

**Open.** Its script is in `tests/known-bugs/moves`. There was no time to try a fix.
