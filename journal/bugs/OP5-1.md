# OP5-1: `--unused` deleted a found folder that was the only data

**Found by** a model tester.

**How it showed.** A replica's disk was put into another machine, and its own host came back without it. After `stop` or `restart`, `volume remove --unused` deleted the folder. `volume move` called it "earlier", and advised deleting it.

**Cause.** The end of any task marked the found copies of its folder as outdated, even if the task never had a process. Deletion took that mark for a fact.

**Fix.** `--unused` no longer reads the mark: a found folder under the home's own name goes only by its number. A move still reads it, since there it can only refuse, and the refusal now gives both cases.

**What would not do.** Marking only after a task that was seen to run. Its host may have been away meanwhile, and a stale copy without the mark would be accepted by a move.

**Test.** `volume_orders::so_is_one_that_was_found_before_the_replicas_task_ended`, seen to fail without the fix.

**Cost.** Such a copy must be removed with `--replica` and `--copy`.
