# CORE-11. A leader panicked at SIGTERM

**Found by** a model tester.

**How it showed.** A leader that was stopped during large deploys logged "A Tokio 1.x context was found, but it is being shutdown" (also K35).

**Cause.** The runtimes were shut down while a thread was in the middle of a plan, and it then went on to a timer.

**Fix.** The process ends without shutting them down. The lanes' own guard against this, which missed requests that plan, is gone.

**Test.** `a_leader_that_is_told_to_stop_in_mid_plan_does_not_panic` in `server/failover.rs`. It is a race, which the released program lost in both
runs. Two earlier forms of the test, with one server, never showed it. The tester's script could not judge a development build:
twelve stops logged no panic, but each restart took longer, and the last outlasted its 60 s.

The slow restarts were [REJ-1](REJ-1.md). Since that fix the script judges the build right.

**Cost.** None.

K35 has two more parts, and neither was changed. The ledger still panics on a block of events or keys that does not decode, but reads blocks
only from a snapshot whose checksum was right. The relay that once did not come up was not looked into.
