# CK-19: a repeated second hides another host's gap in coverage

**Found by** the promise checker, on seed 827267.

**How it shows.** All servers' clocks stepped back, and one host's second report of a date made up for another's missing one. [The runs](../promise-checker-runs.md#five-servers) have the trace.

**Fix.** A host vouches for no date twice. See [When the servers' clocks step](../repeated-seconds.md).

**Test.** `times::one_hosts_report_of_a_repeated_second_does_not_make_up_for_anothers_hole`. The checker's seed was not run again.
