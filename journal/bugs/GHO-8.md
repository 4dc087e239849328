# GHO-8: `exec` said "Cannot allocate memory" when its container stopped

**Found by** a model tester.

**How it showed.** The job was stopped during a command, and `exec` exited with 1.

**Cause.** The helper forks into the container to signal the command. Linux answers ENOMEM once process 1 has ended there.

**Fix.** That answer counts as nothing left to signal, and `exec` exits as the command did.

**Cost.** A fork that fails for a real lack of memory is not reported. The kill of a running command is repeated.

**No test.** The draft in 2dd84def expected exit code 137, and got 143. It never passed, and was taken out. The tester's script was not rerun.
