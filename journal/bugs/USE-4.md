# USE-4: stopping an agent dropped telemetry that it had acknowledged

**Found by** a model tester, at c88506b.

**How it showed.** An agent was restarted while its collector was away for 4 s. Of 300 log records that had got 200, 223 arrived. With a healthy collector, 264 did.

**Cause.** The receiver's runtime was dropped at its close, and every waiting delivery with it.

**Fix.** A stopping agent gives the collector 3 s, and writes each export that is left to a file. The next agent sends those, and deletes each file once the collector has answered.

**Test.** `spans::an_export_outlives_a_restart_of_its_agent_while_the_collector_is_away`, which fails if the agent gives the receiver no folder for them.

**Cost.** Up to 80 MiB in the agent's private folder, and an export that was on its way at the stop may arrive twice.

**What failed.** The first fix, for [CLI-21](CLI-21.md), only waited. That cured the healthy collector and not the absent one.
