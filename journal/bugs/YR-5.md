# YR-5: `cluster remove` lets the only copy of the history go

**Found by** a model tester, at 5d7a47e3.

**How it showed.** One server of three had under 5% of its disk free, and stored no history. The other two were removed while they ran, and each command succeeded, as did `cluster members` before it.
A settled period with 180 requests and 50 failures then showed none, even once there was room. It showed in 2 of 2 runs.

**Cause.** `remove_member` asks only the leader's `is_whole`. That is set once after a start, and is not cleared when the server falls behind.

Open.
