# REC5-4: a replacement that was starting was stopped in favour of a dead replica

**Found by** a model tester.

**How it showed.** A lost host came back from a reboot. Its replica's replacement, 5 s from ready, was stopped 0.1 s before the new agent said that the old one had ended. The job was down 15 s longer.

**Cause.** That of [REC5-2](REC5-2.md): the old replica was ready by the word of an earlier agent.

**Fix.** It keeps its place only once the present agent has spoken of it. Until then neither is stopped.

**Test.** `turns::a_starting_replacement_gives_way_only_to_a_replica_that_the_returning_agent_has`, seen to fail without the fix.
