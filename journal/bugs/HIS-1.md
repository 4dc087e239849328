# HIS-1: a machine's shutdown dropped the last requests and acknowledged telemetry

**Found by** a model tester, on the fixes that followed c88506b. The fix for [SPEC-5](SPEC-5.md) caused it.

**How it showed.** At SIGUSR1 the last second was not counted, and exports that waited for the collector were lost. At SIGTERM neither was.

**Cause.** The new way out of the agent skipped the hand-over.

**Fix.** Both ways call one function.

**Test.** `spans::an_export_outlives_a_shutdown_of_its_host_while_the_collector_is_away`, which failed without the fix.

**Cost.** A shutdown takes up to 3 s longer.
