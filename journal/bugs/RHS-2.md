# RHS-2: in a container, the cut input of `exec` looks whole

**Found by** a model tester, at 20266f3b.

**How it showed.** A script ran `timeout 600 sh -c 'cat > new && mv new conf'` with its output redirected, and its client was ended halfway. A volume's file was replaced by half of the input.

**Cause.** The reader has a process group of its own, and outlives the command. `supervise` skips `hold_for_stragglers` in containers, where runc owns the pipe. This is what [TCL-4](TCL-4.md) left.

**Fix.** Without a terminal, `runc exec --detach` hands the session's own pipes to the command, so the helper holds the input as it does outside containers. A child of the helper adopts the command, and exits as that does.

**Tests.** In `containers`: `cut_input_does_not_end_for_a_reader_that_outlives_its_command` and `a_command_in_a_container_may_close_its_input_or_leave_it_to_a_reader`.

**Cost.** Such a reader waits until it is killed, as it does outside containers. That child takes the place of a runc that stayed.

**What failed.** The first fix looked for runc's pipe every 0.2 s, and missed it if the command ended sooner.

**Wrong guess.** The first try took any pipe that runc could write to, and got that of its own runtime.

The first test waited for the reader's own timeout, in a best-effort task whose agent it had killed. It gave up once under emulation, and once on busy CPUs before the reader began.
The inferred causes are the keeper's floor and idle priority. The task is now reserved, and the test waits for the command's end.
