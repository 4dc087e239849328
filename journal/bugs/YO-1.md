# YO-1: `snapshot save` waits ten minutes if its server stalls in the middle

**Found by** a model tester, at 5d7a47e3.

**How it showed.** Three servers are in `TAILBOUND_ADDR`. Pause the one that is writing the backup.
It printed nothing for 600 s, and then saved a backup from another server. Other commands and a second backup worked meanwhile.

**Cause,** from reading the code. The only limit is `LONGEST_SILENCE` (crates/tools/client/src/send.rs:28). `falls_silent`, at line 186, watches only requests with `wait`.

Open.
