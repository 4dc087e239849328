# XV-9: the history ignored a joint membership

**Found by** a model tester, by reading.

**How it showed.** It was not seen. While the membership changed, a draft needed a majority of the union of the old and new voters.

**Cause.** The server gave the history one set of voters.

**Fix.** It gives Raft's sets.

**Test.** None shows it. Servers change one at a time, and then a majority of the union is a majority of each set, so no run can tell the two apart.
