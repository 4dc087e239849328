# YR-1: Ten minutes after one server of three dies, another's wrong clock becomes its fleet time

**Found by** a model tester, at 5d7a47e3.

**Trigger.** One server's clock is an hour off, which moves nothing. Another server is killed, and stays down.

**Expected.** Fleet time stays, and an expired token gets 401.

**What happened.** After 600 s the server went by its own clock.
- Behind, as leader: **an expired admin token downloaded a backup, and made a lasting admin token.** The other server answered `/latency` with 503, and the leader gave a coverage of 0.
- Behind, as follower (`--follower`): the expired token downloaded a backup there. The leader refused its write.
- Ahead, as leader (`--ahead`): a valid token got 401, a scheduled job ran 35 minutes early, and `report` said `unknown` at 15% coverage.
- Time came right when the third server returned.

**Runs.** 4 of 4 (two behind, one of each other), and 1 of 1 control passed. Each takes 12 minutes.

**Cause,** from reading the code. `core/feed/src/clock.rs:279` forgets a silent server after `MEMORY`. `median` (`:361`) then breaks the tie of two by the node's own clock. `is_agreed` (`:312`) is never cleared, so `after` (`:194`) skips its check against the log's last time.

**Open.** [Its test](../../tests/known-bugs/moves/yr-1-one-wrong-clock-beside-a-dead-server.py) is expected to fail.
