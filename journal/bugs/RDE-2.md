# RDE-2: a lapse of the old replica's agent rolled out a version that never listened

**Found by** a model tester, on the fix for [CON-7](CON-7.md).

**How it showed.** That agent was restarted or paused during the wait. The new replica was proven at once, and nothing answered.

**Cause.** An old replica that was not seen to listen counted as one that did not.

**Fix.** A ready one counts as listening, unless an agent that is heard, and has run for 10 s, says that it does not.

**Test.** `bad_versions::a_version_that_never_opens_its_port_gains_nothing_from_a_lapse_of_the_old_ones_agent`. The tester's cases fail without the fix, and pass with it.

**Cost and limits.** The deploy of a worker with no port waits out such a lapse. Once every old replica is lost, nothing holds the new one back. For one that is down, see [RDE-8](RDE-8.md).
