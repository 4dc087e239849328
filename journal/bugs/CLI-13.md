# CLI-13: `logs --follow` repeated output, and cut lines in two

**Found by** a model tester, at c88506b.

**How it showed.** Through deploys, 9 of 60 tasks' output came twice. Block-buffered programs had lines cut.

**Cause.** The cursor forgot a task that an answer left out. An unfinished line was printed at the first quiet poll.

**Fix.** The cursor keeps the place of each task that may return. A line waits until it or its task ends.

**Test.** `logs::a_cursor_keeps_the_place_of_a_task_that_an_answer_leaves_out`, `logs::follow_holds_a_line_until_it_or_its_task_ends`, and `log_cursor.rs`. The finder's two scripts show the bug before, and not after. They fail without the fix.

**Cost and limits.** A cursor holds 256 tasks, and older ones are then no longer followed. A prompt with no line end is not shown while its task runs.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
