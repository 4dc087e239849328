# YO-1: `snapshot save` waits ten minutes if its server stalls in the middle

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Three servers are in `TAILBOUND_ADDR`. Pause the one that is writing the backup.

**Expected.** The command goes on to another server within seconds, as it does after a kill.

**What happened.** It printed nothing for 600 s, and then saved a backup from another server. Other commands and a second backup worked meanwhile.

**Runs.** 4 runs of 4, of which one was waited out. 2 controls of 2 passed.

**Cause,** from reading the code. The only limit is `LONGEST_SILENCE` (crates/tools/client/src/send.rs:28). `falls_silent`, at line 186, watches only requests with `wait`.

**Open.** [Its test](../../tests/known-bugs/moves/yo-1-backup-hangs-on-a-paused-server.py) is expected to fail.
