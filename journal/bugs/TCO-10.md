# TCO-10: a team's own text is hidden as another team's job

**Found by** a model tester, at c6735949.

**How it showed.** Once a team named `data` existed, `history` showed another team's `env.INPUT = "data/input.csv"` as "(another team's job)". An entry of `calls` and a failure's reason were hidden in the same way.

**Cause.** The server's `http/screen.rs` screens `changes` and `reason` word by word.

**Open.** No fix has been tried yet.

**Test.** `tco-10-own-text-is-rewritten.py` in `tests/known-bugs/moves` is expected to fail.
