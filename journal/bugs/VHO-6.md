# VHO-6: in a container, `exec` dies if its command closes unread input

**Found by** a model tester, and 0.4.0 has it too.

**How it showed.** With 300 kB of input still to come, `exec` exited with 141 and no message. The command did not finish.

**Cause.** runc copied the input into a pipe of its own. Most likely it got SIGPIPE there, and passed that on.

**Fix.** The command gets the session's own pipes: see [RHS-2](RHS-2.md), also for the cost.

**Test.** `containers::a_command_in_a_container_may_close_its_input_or_leave_it_to_a_reader`.
