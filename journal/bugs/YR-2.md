# YR-2: A host that hears only the one wrong server misdates its requests for good

**Found by** a model tester, at 5d7a47e3.

**Trigger.** One server's clock is 40 s behind. The other two are down for 20 s, and the agent restarts meanwhile. The service fails 100 requests then.

**Expected.** They count in their own seconds, as they do with no restart (`--stay`).

**What happened.** A settled, calm period went from 390 requests and no errors to 562 and 100, and gained an incident that was blamed on a deploy. The seconds of the failures showed 0 requests, at a coverage of 0.
With the clock an hour ahead (`--ahead`), `report` had no failure and no incident.

**Runs.** 3 of 3 (one of them ahead). The control passed 1 of 1, and so did `--stay`. With no restart, an outage of ten minutes showed it too (`--long`, 1 of 1).

**Cause,** from reading the code. `follow` (`core/feed/src/clock.rs:293`) takes the median of whichever servers a host has heard, even one of three, and `:306` calls that learned. The first beacon replaces the time that `resume` (`:209`) had from the last agent. Hosts never look at `is_agreed`.

**Open.** [Its test](../../tests/known-bugs/moves/yr-2-hosts-follow-one-wrong-server.py) is expected to fail.
