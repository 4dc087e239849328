# ZA-3: the metrics showed a new team the usage of a removed one

**Found by** a model tester, at 743731aa.

**How it showed.** A team that had run nothing read the old totals in `tailbound_team_core_seconds_total`. Release 0.6.0 does the same.

**Cause.** `disown` keeps the totals of the meter, and the metrics ignore the origin.

Open.
