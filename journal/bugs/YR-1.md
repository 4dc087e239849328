# YR-1: beside a dead server, one wrong clock of three becomes fleet time

**Found by** a model tester, at 5d7a47e3.

**How it showed.** One server's clock was an hour off, which moved nothing. Ten minutes after another server died, the first went by its own clock.
Behind, it let an expired admin token download a backup and, as leader, make a lasting token. Ahead, it refused a valid token and ran a schedule 35 minutes early. It showed in 4 of 4 runs.

**Cause.** `FleetClock` forgets a silent server after `MEMORY`, and `median` breaks the tie of two by the node's own clock. `is_agreed` is never cleared, so `after` skips its check against the log's last time.

Open.
