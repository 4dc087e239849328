# OPS-9, REC-11, CORE-16: the checks between an operator's steps passed a server that was out

**Found by** model testers.

**How it showed.** `doctor` passed a server that was held, or dead and not in `TAILBOUND_ADDR`, and the next restart lost the quorum. `cluster members`
showed an empty server as `up` (CORE-16).

**Cause.** Each command had its own test. One compared only versions, and neither knew whether a server had caught up.

**Fix.** Both ask every member, with one test: it answers under its name, is not held, follows the same leader, votes, has applied what the cluster had, and
is not `behind`. That is a new field of `/v1/health`: the log is below the gate's floor, or the server is out of touch. Both commands fail otherwise.
A removal counts only voters that have caught up.

**Tests.** `a_server_that_is_dead_or_held_fails_the_checks_on_any_server`, which fails against c88506b, and `a_server_that_gets_no_entries_says_that_it_is_behind`, which fails without its fix. All three scripts pass.

**Cost.** `cluster members` now exits with 1 unless all are up, also with `--json`. It takes up to 2 s longer when one is not.
