# CLI-14: `scale` up to `max_replicas` and back removed it

**Found by** a model tester, at c88506b.

**How it showed.** It went from 3 to 1 without a word.

**Cause.** Equal counts were taken to mean that the file gave none.

**Fix.** A `scale` that hides the file's figure has the ledger remember it.

**Tests.** `bad_versions::scaling_keeps_the_max_replicas_that_the_file_gave_and_invents_none`, seen to fail without the fix.

**Cost and limits.** A file that gives a `max_replicas` equal to `replicas` still counts as giving none.
The stored job cannot tell the two apart, and a new field would make each such file a new version after an upgrade. `tests/known-bugs/moves/cli-14-scale-forgets-an-equal-ceiling.py` shows it.

**A later attempt** kept the equal figure (7020d7cf). A model tester read that sending a job's own spec back would then erase its maximum, and that a rollback could inherit one. Nobody ran those leads, and the attempt was undone.

**Later.** The job now stores that its file gave the figure, so the API shows it too and a rollback cannot inherit it. The script became `bad_versions::scaling_keeps_the_max_replicas_that_the_file_gave_and_invents_none`.
