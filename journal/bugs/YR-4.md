# YR-4: A restarted lone server with a right clock takes the time of a slow relay

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The only relay's clock is 60 s behind, which moves nothing. The server is stopped for 40 s. By the code, any stop of over half the relay's error does it.

**Expected.** The server keeps its clock. The relay's is behind the log's last entry, so it is known to be wrong.

**What happened.** Fleet time went 60 s back, and stayed there. An admin token that had already got 401 downloaded a backup. A settled period went from 200 requests to 368. `doctor` blamed the server's clock.

**Runs.** 2 of 2, and 1 of 1 control passed.

**Cause,** from reading the code. `core/feed/src/relay_clocks.rs:77` breaks a tie by the distance from the last record, in either direction. A true clock is as far from it as the stop was long.

**Open.** [Its test](../../tests/known-bugs/moves/yr-4-a-restarted-lone-server-takes-a-slow-relays-clock.py) is expected to fail.
