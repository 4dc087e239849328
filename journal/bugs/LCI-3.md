# LCI-3: agents took 12 and 22 s to restart in a fault run

**Found by** a full CI run on 911e65cd, one of [the unlanded commits](../unlanded-fixes.md).

**How it showed.** `the_promises_hold_through_the_first_quarter_of_the_faults` broke `guaranteed tasks` and `latency counts` after its rolling restart.

**Trace.** One agent took 12.3 s from its stop to its next start, and another 22 s. The others took 1 to 2 s. The test's source of spans ends when an export fails for good, and its exports time out after 10 s. It exited during the first gap, and was restarted.

**Open.** Why the agents were slow is not traced. The kernel lock of [LST-19](LST-19.md) would fit, but the unlanded changes are not ruled out. The test passed on 7fcc8b21 and de72cd64.

A later run showed a likely cause, which [is fixed](../steady-ci.md#failures-traced-since).
