# BRE-9: a deploy made a host forget its spikes

**Found by** a model tester, in 0.3.0.

**How it showed.** A host refused new promises for a spike, and took one 37 s after it, once the service had been restarted.

**Cause.** Spikes were kept by task, and dropped with it.

**Fix.** The controller keeps an ended task's spikes with its job and targets, also for the next agent, and the digest lists them by job. They bar a new promise while that job has a replica on the host,
with the same excuses as a running replica's. Once it has none, they only make the host less attractive. Errors, and what a task does after SIGTERM, are not kept, or an ordinary deploy could close a host.

Handing the spikes to the successor was considered. A stop-first deploy has no successor for a while, and the new version would be judged by the old one's tail.

**Tests.** `record::a_spike_outlasts_its_task_and_then_its_agent_but_not_its_quarter_of_an_hour`, `succession::a_spike_bars_its_host_after_a_deploy_for_as_long_as_the_service_is_there`, and the good cases beside them.

**Cost and limits.** One field of the digest, and one small file. A deploy that mends a slow service no longer opens its hosts to new promises at once. An agent of 0.4.0 still forgets, and a reboot may erase the record.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
