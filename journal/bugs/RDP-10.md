# RDP-10: a job's endpoints were empty for a moment as its host was marked lost

**Found by** a model tester. c88506b has it too.

**How it showed.** Behind a dead relay, servers answered with an empty list for about 0.1 s.

**Cause.** An endpoint was noted as one to keep only once its host was lost, and that note follows the ledger.

**Fix.** It is noted from the start of the doubt.

**Test.** `silence::a_needed_endpoint_is_kept_from_the_very_moment_when_its_host_is_lost`.

**Cost and limits.** None.
