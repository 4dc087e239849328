# CLI-15: job files were misread without a word

**Found by** a model tester, at c88506b.

**How it showed.** A misspelt `promise` below `[env]` became a variable. `1,500 s` was 25 minutes, and `cpu = "1,000"` a thousand cores.

**Cause.** Only a valid field was refused below a section, and only rates and counts were checked for marks.

**Fix.** Below `[env]` any field's name needs quotes. A lone comma is refused with cores, seconds or more, and GB or more. A point before three digits that end in 0 is refused with smaller units.

**Test.** New rows in `jobfile/tests/reading.rs`. They fail without the fix. The finder's script now passes.

**Cost and limits.** Files with `timeout = "3,600 s"`, or a variable named `image`, must be edited. `1.024 ms` is still a fraction, since programs print such numbers.
