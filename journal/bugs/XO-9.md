# XO-9: `report` gives a team's best-effort cores as 0, or far too high, over a short period

**Found by** a model tester, at 5d7a47e3.

**Trigger.** One single-threaded batch task computes all the time, beside a promised service. Run `report --since 20s`.

**Expected.** About one core, or no figure.

**What happened.** The figure was 0 most of the time, and up to 2.5 for a part of each minute. It showed in 2 runs of 2. The control asks for the whole run after a stop, and passed once. In another run, `--since 2m` gave from 0.42 to 0.76.

**Cause (inferred, not traced).** Hosts report CPU time once a minute, and it counts for the moment of its arrival. crates/node/server/src/routes/savings.rs:73 divides it by the period.

**Open.** [Its test](../../tests/known-bugs/moves/xo-9-report-lumps-best-effort-cores.py) is expected to fail.
