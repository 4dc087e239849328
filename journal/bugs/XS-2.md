# XS-2: after a long overload, the leader gave up seconds that a host still held

**Found by** a model tester, on a real agent behind a relay with a narrow link.

**How it showed.** The agent sent its bad seconds at once and held the others back. After 290 such gaps the link was healed. The newest 256 filled in.
In three runs, 38 to 45 older seconds never got their requests, and 43 to 65 more never got their coverage.

**Cause.** Each seal wrote the books whole, so they were cut to a size. Beyond `MAX_GAPS` the leader raised the start's floor, and the next receipt said that everything below it was done.
The host then deleted deltas that were never counted. `MAX_DEBTS`, `MAX_DOUBTS` and `MAX_WAITING_VOUCHES` forgot what could still be paid, which left the coverage low for good.

**Fix.** The four limits are gone. Only the host's own word raises the floor. A seal writes [what has changed](../books-in-pages.md), so the books may be as large as the backlog is.

The same kind of mistake was in three more places. They were found by reading.

| What was forgotten | What followed | Now |
|---|---|---|
| Debts over 25 hours old by the leader's clock | One seal with a clock that was days ahead left every owed second uncovered | The history's age must say so too |
| The oldest of over 2,048 starts of an agent | A delta that the host still held could count twice | A start that the host says it holds stays |
| A start that was not heard for 25 hours, while a later agent kept its deltas until the newest was 24 hours old | The same | An inherited delta expires by its own date |

The longer simulation also found that a host resent 16 deltas for each receipt, and not for each new delta. With a seal every 10 s, a backlog hardly shrank (seed 15). The rate no longer depends on the seals'.

**Tests.** In `crates/core/history`, `every_count_is_exact_after_a_long_overload_with_all_faults` fails on the old rules at seed 0, with "fewer requests than were confirmed".
`tests/history/lone/backlog.rs` checks after every seal that what is confirmed is exactly what is stored. `src/books/tests.rs` has the crash loop, and `host/outbox.rs` in `crates/core/feed` the inherited delta.

On real processes, the tester's case now fills in all of its 300 gaps, 28 s after the link is healed.

**Cost.** The books have a new format from cluster version 4. A new leader takes longer to read them, and the leader's memory grows with the gaps that hosts hold. The essay has the figures.

**Left.** If the books are lost on every server, the leader cannot tell which older deltas were counted. It still tells hosts to let go of those, and their seconds show as uncovered.
