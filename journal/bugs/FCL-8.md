# FCL-8: `--set` silently skipped keys

**Found by** a model tester, in 0.5.0.

**How it showed.** `files = { "${E}.conf" = ... }` made a file of that very name, while the command got `prod.conf`.

**Cause.** Only values were visited.

**Fix.** A key with a variable that is set is refused.

**Test.** `a_key_is_refused_if_it_has_a_variable_that_is_set` in `jobfile/tests/completing.rs`.

**Cost.** Such a file needs a fixed name.

**Rejected.** Filling in keys would be a new feature, and two keys could become one.
