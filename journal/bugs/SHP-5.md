# SHP-5: a forgotten `--set` went unnoticed

**Found by** a model tester, on a running cluster.

**How it showed.** A file with `DB_HOST=${DB_HOST}` or `DB_HOST: ${DB_HOST}` reached the task unfilled, with no error or warning.

**Cause.** A name that stood anywhere in the text without a `$` was taken for a script's own variable.

**Fix.** It must stand in a statement that does not use it, and outside comments.

**Test.** `a_missing_variable_is_named_though_a_key_or_a_comment_has_its_name`.
