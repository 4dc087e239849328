# YR-4: a restarted lone server takes the time of a slow relay

**Found by** a model tester, at 5d7a47e3.

**How it showed.** The only relay's clock was 60 s behind, and all others were right. After the only server had been stopped for 40 s, fleet time went 60 s back and stayed there.
An expired admin token downloaded a backup, and a settled period went from 200 requests to 368. It showed in 2 of 2 runs.

**Cause.** `RelayClocks::check` breaks a tie by the distance from the last record, in either direction. So a clock that is behind that record can beat a true one, which is as far from it as the stop was long.

Open.
