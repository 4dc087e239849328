# FCL-9: `exec` waited for a daemon that kept printing

**Found by** a model tester, in 0.5.0.

**How it showed.** A command of 0.3 s left a daemon that printed ten times a second. `exec` returned only when the daemon ended.

**Cause.** The agent waited for 200 ms of silence after the command's end, and each read began that wait again.

**Fix.** The 200 ms count from the command's end. The agent then takes what the pipe or terminal still holds, and closes it. A deadline alone would have cut off the output of a command whose client reads slowly.

**Test.** `a_daemon_that_keeps_printing_does_not_hold_up_the_end` in `tailbound/tests/hosts/exec.rs`. `a_client_that_reads_only_after_the_end_gets_all_the_output` in `agent/src/exec/session.rs` guards the slow client.

**Cost.** A daemon that prints to the session's output after that gets SIGPIPE, as a quieter one already did.
