# BCL-10: a stray size became a port, and `4.096 MiB` meant 4 MiB

**Found by** a model tester, at 273a428.

**How it showed.** `memory = 4096` or `timeout = 3600` below `[ports]` was accepted as a fixed port. `"4.096 MiB"` was accepted too.

**Cause.** A stray line was refused only if it was a valid field, and these lack their units. A point was ambiguous only before a final zero.

**Fix.** Below `[ports]`, the name of any field that takes a number, size or time is refused unless it is quoted. So is a size in KiB, MiB, kB or MB with exactly three decimals.

**Test.** The table of refusals and `a_field_added_below_a_section_is_not_taken_for_one_of_its_entries` in `jobfile/tests/reading.rs`.

**Cost.** Such files must be changed once. The changelog has the step.

**Left.** `1.024 ms` is still a fraction, since Tailbound itself writes times that way.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
