# LST-16: a relay's pauses can mark its host as flapping

**Found by** a model. The record does not say how.

**How it shows.** It takes a host that is nearly alone on its relay, and two pauses in 45 s. See also [the margins of the fault runs](../fault-run-margins.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
