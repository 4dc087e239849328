# UNL-2: a schedule went on with a backfill's values

**Found by** a model that read the code and the manual, in 0.6.0.

**How it showed.** After `run --set DAY=old`, each scheduled run had the old day.

**Cause.** Such a run made a new version.

**Fix.** It makes none. Its specification stands in for the file only while it uses the job's queue. See [the essay](../versions-and-runs.md).

**Test.** `values::a_schedule_goes_on_with_its_file`.

**Cost.** `rollback` and `history` no longer know such runs, and `run --set` no longer deploys a changed file.
