# USE-11: `logs --follow` skipped output without a word

**Found by** a model tester, at c88506b.

**How it showed.** A follower that fell behind printed 120,000 of 300,000 lines, and joined pieces of lines.

**Cause.** The server saw the gap and told nobody.

**Fix.** The answer has `skipped`. The command warns, and drops the piece of a line on each side.

**Test.** `logs::a_reader_that_falls_behind_is_told_how_much_it_missed`. It fails without the fix. The finder's script now passes.

**Cost and limits.** None.

**Wrong guesses.** Printing the pieces as lines of their own still gave lines that the task never wrote, as the finder's script showed.
