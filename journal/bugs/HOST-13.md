# HOST-13: a container outlived its command

**Found by** a model tester at c88506b. Another found USE-5, which has the same cause.

**How it showed.** A command that exited and left a child stayed `running` for good. In USE-5 a burst on both outputs was torn in mid-line, and pieces of a secret escaped the mask.

**Cause.** runc ran in the foreground as process 1. It copies stdout and stderr through two pipes of its own, and waits for both to close.

**Fix.** Process 1 is a hidden subcommand of Tailbound (`container/init.rs`). It runs runc detached, which hands the FIFO itself to the command. It then reaps,
passes signals on, and exits with the command's code, at which the kernel ends the rest.

**Test.** `container_ends::it_ends_with_its_command_and_has_one_stream_for_both_outputs`. It fails on the earlier program.

**Cost.** One more `exec` at each start, not timed. A container that an earlier release started keeps runc until it restarts.

## The fix lost a filter's last output

A model tester's lead: after `exec > >(filter)`, the kernel killed the filter as the command exited. runc had waited for it.

Process 1 now gives what is left 1 s to end by itself, or 0.1 s before its SIGTERM in a stop. Waiting only for processes that read a pipe was ruled out, since a
filter that has just been forked does not yet. `container_ends::a_filter_of_its_output_passes_on_the_last_lines` fails on the earlier program.
A container that leaves a process for good ends 1 s later.
