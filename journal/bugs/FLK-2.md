# FLK-2: tests that failed now and then on a loaded machine

**Found by** a model, which ran the tests again and again on busy CPUs. The fixes are all in the tests. Two of them step around races in the product, which are named below.

**`stalls::a_check_whose_answer_waited_for_a_paused_agent_does_not_fail`** failed in 3 of 10 runs. It answers a `live` check in the task's place, and took `readable()` to mean that the question had come.
tokio may report that of a new connection with nothing to read. So the answer could come first, which rightly fails the check. It now reads the question. The first guess, a check that timed out after the test had stopped answering, was wrong.

**`failures::an_adopted_service_is_still_measured`** failed in 2 of 56 runs. Its source of spans exits when an export has failed for 6 s, and the agent's restart took longer. The source now drops such spans, as an SDK does.
A refusal of its token would have ended it too, so the test looks for one in its log.

**`epochs::a_second_restore_takes_the_hosts_…`** failed in 2 of 12 runs. A restore outbids only an epoch that is known to have begun before it, and hosts tell that age in whole seconds. The test could restore within a second of the host's first report,
and then the server rightly held back. It now waits until the host has followed the first epoch for two seconds.

**`deploys::apply_waits_out_a_lone_replica_…`** failed once. It applied the next version straight after waking the agent, and was rightly refused for a stale measurement. It now waits for a fresh one.

**`failures::a_task_that_ends_with_no_keeper_alive_…`** had failed once, and did not in 33 runs, so its cause is not known. Two races were closed. The task could end in the moment between the keeper's death and the reaper's opening of its output,
in which the product does lose the last words ([K13](K13.md)). And a log that could not be fetched was taken for an empty one.

**Not seen to fail.** A test slept where it can wait for the reaper's note of a timeout. Four let go of a port before its program had bound it. Two that rename a host left its cgroups and its folder behind.
The first cure for that failed in turn: `agent-teardown`, run milliseconds after an agent's start, met a keeper that was still starting, and said "Directory not empty". That race is the product's: see [FLK-2b](FLK-2b.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
