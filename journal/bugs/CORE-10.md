# CORE-10: one flipped bit set the only server's data aside

**Found by** a model tester.

**How it showed.** With a damaged `record`, the only server moved its whole log to `damaged/`, ran empty and advised a restore. `--recover` found no data.

**Cause.** Whether another server had a copy was read from the damaged file.

**Fix.** The members then come from the log or the snapshot. The only server refuses to start, and `--recover` needs no record, so nothing is lost.
No message says to empty a folder any more; each says to move it aside.

**Test.** `damage_to_the_only_copy_stops_the_start`, which fails without the fix. The script passes.

**Cost.** None.
