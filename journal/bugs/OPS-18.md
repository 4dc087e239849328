# OPS-18. An events cursor from before a restore was accepted

**Found by** a model tester.

**How it showed.** A follower replayed the books as a, b, c, g, where they were d, e, f, g.

**Cause.** A restore gave the numbers after the backup's last event out again.

**Fix.** Sequence numbers leap at a restore, as ids of jobs and tasks do. A cursor that no event of this history had gets 410. One that the
backup covers stays good.

**Test.** `a_cursor_gets_410_if_a_restore_undid_its_event` in `server/requests/identities.rs`, which fails with the released program.

**Cost.** A list in disk format 3. After a restore the numbers have 16 digits, and still fit a double. An `after` beyond the newest event gets 410.
