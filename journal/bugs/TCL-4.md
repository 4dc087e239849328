# TCL-4: input that was cut short looked whole to a command under `timeout`

**Found by** a model tester.

**How it showed.** `exec` ran `timeout 600 sh -c 'cat > new && mv new conf'` from a script, and its client was ended halfway. The volume's file was replaced by half of the input.

**Cause.** The helper killed the command's process group, and then closed its input. `timeout` has a group of its own, so its `cat` lived on and read an end of file.

**Fix.** If the input is unfinished, the helper leaves a child that holds it open until nothing can read it. Killing the whole session was rejected, since `setsid` leaves that too.

**Test.** `input_that_is_cut_short_does_not_end_for_a_reader_that_outlives_the_command`.

**Cost.** Such a reader now waits until its own timeout or its task's end, and one idle process waits with it.

**Left.** In a container, runc owns the command's pipe, and this fix does not apply.

**Later.** [RHS-2](RHS-2.md) closed most of what this left, and has the rest.
