# TCO-10: a team's own text is hidden as another team's job

**Found by** a model tester, at c6735949.

**How it showed.** Once a team named `data` existed, `history` showed another team's `env.INPUT = "data/input.csv"` as "(another team's job)". An entry of `calls` and a failure's reason were hidden in the same way.

**Cause.** The server's `http/screen.rs` screens `changes` and `reason` word by word.

**Fix.** `changes`, the command of an `exec` event, and the program in "cannot start" are left as they are. Each is known to be the team's own by where it stands.
Hiding only the names of real jobs was rejected: it would tell a team which names exist, and would show those of expired jobs.

**Test.** `teams::a_teams_history_keeps_its_own_text_and_the_audit_line_names_the_team` and `quotas::a_program_that_cannot_start_is_not_taken_for_another_teams_job`.

**Cost.** None. Elsewhere in an explanation, a word of the form `TEAM/NAME` is still hidden.

**That remainder is open.** A stored reason is plain text, in which a team's own `data/x` and another team's job look the same. Telling them apart needs the ledger to mark names as it writes them, at a new cluster version.
