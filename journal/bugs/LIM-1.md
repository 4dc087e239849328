# LIM-1: an agent's crash loses its last 3 s of measurements

**Found by** a model, which read the manual and the journal.

**How it shows.** An agent that crashes loses the counts of up to 3 s of requests, including spans that it had acknowledged. It also loses the record of batch attempts that ended in that time.
[The guarantees](../../docs/guarantees.md) state this limit. It is what [MNT-7](MNT-7.md) left.

**Cause.** Counts and attempts are only in the agent's memory until it sends them to the servers, or writes them to its task folder.

**Open.** No fix has been tried yet.

**Expected failure.** `tests/known-bugs/moves/lim-1-crash-loses-the-last-requests.py` shows a part of what is open.
