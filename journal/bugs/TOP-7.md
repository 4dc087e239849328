# TOP-7: usage from before the upgrade reads 0, with no note

**Found by** a model tester, at c6735949.

**How it showed.** For a period under 0.3.0, `report --by team` listed a team's promises and 0 core-hours. A bill for the month of the upgrade is therefore short.

**Cause.** `use_known_from` is `None` if the first reading is zero, as it is after a conversion. So the note on missing records is not printed.

**Open.** No fix has been tried yet.

**Test.** `top-7-usage-before-the-upgrade-reads-zero.py` in `tests/known-bugs/moves` is expected to fail. It needs release 0.3.0 in `TAILBOUND_OLD_BIN`.
