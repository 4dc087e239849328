# PRO-7: a restart erased the `spike` bar

**Found by** a model tester, at c88506b.

**How it showed.** A host refused a new promise for a spike, and took it 12 s after its agent, or the replica, had been restarted.

**Cause.** The worst tails were kept only for one launch, in the agent's memory. The planner also skipped a replica in its warm-up.

**Fix.** A task now stays with the controller across its launches. Its tails over target are written to a file each second in which they change, and the next agent reads it.

**Tests.** The controller's `a_spike_outlasts_a_launch_and_an_agent_but_not_its_quarter_of_an_hour`, which failed without the fix.
The tester's case passes.

**Cost.** One small file. A reboot may erase the bar, and a new version of the service does.

**Later.** Since [BRE-9](BRE-9.md), a new version no longer erases the bar. A reboot still may.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
