# FLR-8: a job whose saved speed has no bytes keeps its rate while agents keep dying

**Found by** a model tester. It is what remains of [FLR-1](FLR-1.md).

**How it showed.** A job that had only computed began to send in a breach, while each agent lived 1 or 2 s. It kept 98 and 84% of its rate, and 98% before FLR-1's fix.
It kept 4% if each agent lived 4 s, and nothing if it had been sending all along.

**Cause.** At a change of holder, `Halver::set` sees neither bytes nor a trial, so the job does not wait first.

**Open.** No fix has been tried yet. Agent and keeper could save at once that a job moves bytes. Or every job could wait at each change of holder, which also freezes jobs that only compute for 10 s.

**Test.** `tests/known-bugs/moves/flr-8-saved-without-bytes.py`, expected to fail.
