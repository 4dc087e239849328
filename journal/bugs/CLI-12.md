# CLI-12: `logs --all` never ended for a service that was writing

**Found by** a model tester, at c88506b.

**How it showed.** It followed the log.

**Cause.** It ended only on an answer that was empty for every task.

**Fix.** An answer gives each log's size, and the command reads up to the first size that it was given.

**Test.** `logs::all_ends_with_what_was_kept_when_it_began`. The finder's script shows the bug before, and not after. It fails without the fix.

**Cost and limits.** Its last answer may bring some later lines too.

**Wrong guesses.** At first that last answer could end in half a line, which the test showed.
