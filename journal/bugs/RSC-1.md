# RSC-1: a container's program was killed while it saved

**Found by** a model tester, in the fix of [HOST-13](HOST-13.md). It was never released.

**How it showed.** An entry script passed SIGTERM on and exited. Its program was killed at once, with 30 s of `stop_timeout` left.

**Cause.** Process 1 exited with the command, in a stop too. Before, runc had waited for the program by accident, since that held its pipes.

**Fix.** The stop signal goes through process 1, which so knows of the stop. When the command has then exited, it sends the rest SIGTERM and waits for them.

**Test.** `container_ends::what_its_command_leaves_in_a_stop_has_time_to_save`. It fails on the program before the fix.

**Left.** Unlike a bare task's, their `stop_timeout` counts from the first signal. What a command leaves when it exits by itself is killed at once.

**Later.** [BOP-6](BOP-6.md) and [HOST-13](HOST-13.md) closed most of what this left.
