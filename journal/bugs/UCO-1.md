# UCO-1: a job ran before its predecessor, if only one of their files named the team

A tester, which is a model, found it in release 0.4.0. With a token of team `pay`, `transform` said `team = "pay"` and `load` left the team to the token. `run` of the folder submitted `load` first, which followed the last day's run.

**Cause.** The client ordered jobs by names in which a missing team was `default`.

**Fix.** If some files name a team and others do not, the client asks which team its token has, and orders the jobs by their full names. That also finds two files that define one job.

**Test.** `files_that_name_the_tokens_team_and_files_that_do_not_are_one_pipeline` in `hosts/pipelines.rs`.

**Cost.** One more request for such a set. `validate` has no token, so it still takes a missing team for `default`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
