# BRE-13: a rebooted host's dead replica was listed again

**Found by** a model tester, at 273a428.

**How it showed.** While full disks let nothing commit, a host rebooted and its replica was withdrawn. After a relay's pause of 4 s it was listed again, with no process.

**Cause.** A host's own absence was prolonged only while its new agent was heard. In the pause the absence became an unclear one, whose replicas are listed, and that was then prolonged.

**Fix.** A server remembers that the host came back with news, until the ledger has it (`Silences::returned`).

**Test.** `a_rebooted_hosts_dead_replica_stays_withdrawn_through_a_silence_of_all_while_nothing_commits` in the planner's `silence.rs`.

**Cost.** A replica that outlived its agent's absence also stays withdrawn through such a pause, until the new agent's report commits.

**Left.** The memory is each server's own, and does not outlast its restart.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
