# GFI-1: patterns with a star inside are refused

**Found by** a model tester.

**How it showed.** Job files refuse `{*name}`, `*name`, `{name:.*}` and `:name(.*)` in `spans`, though the manual lists them.

**Cause.** The reader's `span_name` allows a star only at the end. The test of [RFI-3](RFI-3.md) skips the reader.

**Fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `a_star_may_be_part_of_a_blank_in_spans_and_is_no_glob`.
