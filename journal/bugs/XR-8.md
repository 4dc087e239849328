# XR-8: seconds stayed unreachable after their requests had arrived

**Found by** a model tester, on real processes of 0.6.0.

**How it showed.** With the history at its limit and the relay down for 240 s, the report said "unreachable for 102 s", though every request was answered and counted.

**Cause.** A rollup kept only the number of its unreachable seconds, so a late second could not take its own mark back.

**Fix.** A rollup keeps which they were, in up to 64 stretches. Each late second is added by itself (`Stored::add_late`).

**Test.** `requests_that_come_after_a_rollup_take_its_marks_back_and_add_its_bad_seconds`, in `crates/core/history/tests/history/lone/late.rs`.

**Cost.** About 12 bytes for each stretch. Marks in rollups of 0.6.0 stand.
