# Windows stayed short after an overload

**Seen.** After `lab scale overload starve` at 20,000 hosts, the event's one-second windows were still not exact after 170 s. Separately, a fault run left one
second at a coverage of 0.5 for every job, with full counts.

**Two causes,** both read from the code. Neither was isolated in the large run.

- A large cell rolls its seconds up into minutes after 105 s. A late cell for such a second waited for the next checkpoint, but only 200,000 could wait. The rest were
  counted in their minute and dropped from their second, and their hosts got receipts. No count was wrong, but those minutes could never be split again.
- The hub read the time and then waited for the history's lock. After a wait of over 2 s, the history took that time for a step back of the clock,
  and expected again the seconds that hosts had already closed. The model that wrote the independent checker traced this one.

**Fix.** No late cell is dropped. When too many wait, the hub writes a checkpoint before it reads on, and the relays' standing queues make hosts wait too.
If the disk has failed or stalled, the bundle gets no receipt and its hosts keep it. Seconds that many hosts owe stay in memory for five minutes. The time is read under the lock.

**Tests.** `more_late_cells_than_may_await_the_disk_still_fill_in_every_second` in the archive, and `seconds_that_await_a_large_backlog_stay_over_the_budget_for_five_minutes`
in the feed. The hub's wait for the checkpoint and the order of its lock and clock have no test of their own.

**Still open.** With both fixes, `starve` at 20,000 hosts was fresh after 7.7 s and not exact after 120 s, in one run on 32 cores that was not profiled.
At 50,000 hosts [the history's one lock](../fifty-thousand-hosts.md#next) limits recovery. A hollow host's 1 MiB holds about 100 s of deltas, so after a minute's
overload its oldest are lost unless the backlog clears within 40 s. That may hide a recovery that is only slow, here and at 50,000 hosts.
