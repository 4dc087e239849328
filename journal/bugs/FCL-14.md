# FCL-14: a pipeline's last stage runs before its first

**Found by** a model tester.

**How it showed.** `apply` runs a pipeline's last stage without waiting for its first, if the stage between them is unchanged.

**Cause.** The ledger's `runs_to_follow` looks only at direct predecessors.

**Open.** Its script is in `tests/known-bugs/moves`. A fix needs a new cluster version.
