# FCL-5: `after` or `team` below `[env]` became a variable

**Found by** a model tester, in 0.5.0.

**How it showed.** `after = "extract"` was added to a file that ends in `[env]`. The job ran at once, though extract failed.

**Cause.** The check for stray lines exempted `after`, `files` and `fetch` below `[env]`, for the sake of older files, and `team` below every section. The manual named no exemption.

**Fix.** These are refused like any other field. A real variable or label is written in quotes, or as `env.after`. `name` is still allowed, since a file whose own name has strayed is refused for the lack of one.

**Test.** `an_order_or_a_team_below_a_section_is_an_entry_only_in_quotes` in `jobfile/tests/reading.rs`.

**Cost.** A file with such a variable, or with `team` below `[secrets]`, must be changed once. Stored jobs and JSON files are unaffected.

**Rejected.** The first fix also refused `team` below `[require]`. That is a common label, and a job that requires it by mistake is told that no host has it.
