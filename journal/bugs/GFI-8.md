# GFI-8: wide blanks miss some paths

**Found by** a model tester.

**How it showed.** In `spans`, a blank for several segments misses paths that end in `/`, and `:name(.+).txt` matches nothing.

**Cause.** By reading, `fills` and `split_blank` in `filter.rs`.

**Open,** with no expected failure. There was no time to try a fix.
