# YR-2: a host that hears only the one wrong server misdates its requests

**Found by** a model tester, at 5d7a47e3.

**How it showed.** One server of three was 40 s behind. An agent restarted while the other two were down. The 100 failures of that time were counted, for good, in an earlier period that had been settled with none.
With the clock an hour ahead, `report` had no failure and no incident. It showed in 3 of 3 runs.

**Cause.** `FleetClock::follow` takes the median of whichever servers a host has heard, even one of three, and calls that learned. It replaces the time that the last agent left.

Open.
