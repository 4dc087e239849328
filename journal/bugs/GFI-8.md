# GFI-8: wide blanks miss some paths

**Found by** a model tester.

**How it showed.** In `spans`, a blank for several segments misses paths that end in `/`, and `:name(.+).txt` matches nothing.

**Cause.** By reading, `fills` and `split_blank` in `filter.rs`.

**Fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `filter::a_blank_takes_what_its_own_expression_does_and_a_wide_one_takes_a_final_slash`.
