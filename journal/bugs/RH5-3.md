# RH5-3: a killed keeper drops a few lines of a running task's log

**Found by** a model tester. It is what remains of [RAG-1](RAG-1.md).

**How it showed.** A task printed 10,000 lines a second while its keeper was killed 53 times. 20 of 300,000 lines were gone, with no note.

**Cause,** by reading. The keeper dies between a read from the task's FIFO and the write to its log.

**Fix.** The kernel moves each batch to a second FIFO, which the reaper holds. The keeper looks at it there, and takes it out once it is in the log: see [the decision](../durable-logs.md).

**Tests.** `logs::a_log_has_every_line_once_and_no_secret_however_often_its_keeper_is_killed`, seen to fail on 273a428, and `a_keeper_that_dies_at_any_step_of_a_batch_loses_and_repeats_nothing`.

**Left.** If the keeper and every reaper that holds the FIFO die together, between the move and the write, that batch is lost. It has up to 32 KiB, and no other process has it.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
