# TOP-10: going back to 0.3.0 lost the latency history

**Found by** a model tester, at c6735949.

**How it showed.** 0.3.0 took the converted `history.redb` for a damaged file, and began a new one.

**Cause.** A backup holds no history, and the steps kept no copy of the file.

**Fix.** The steps in docs/upgrading.md copy the file once the servers have stopped, and put it back before the restore.

**Test.** None in the project, since only the manual changed. The tester's case keeps its counts with those two steps added.

**Cost.** Room for the copy. What was measured after the upgrade is still lost by going back.
