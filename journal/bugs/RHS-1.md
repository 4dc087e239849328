# RHS-1: a stalled volume disk stopped the whole agent

**Found by** a model tester, in the fix of [BOP-22](BOP-22.md). It was never released.

**How it showed.** A replica ended while its disk was frozen. Another job's crashed task was not restarted, and stayed an endpoint.

**Cause.** The supervisor itself wrote the mark that the replica had left files.

**Fix.** Another thread writes it, and the task counts as ended once that is done. Letting the task end at once was rejected: an operator could then empty the volume before it was marked.

**Test.** `a_volume_disk_that_stalls_at_a_replicas_end_holds_up_no_other_job`.

**Cost.** A replica with volumes ends one tick of the supervisor later.
