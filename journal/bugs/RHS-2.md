# RHS-2: in a container, the cut input of `exec` looks whole

**Found by** a model tester, at 20266f3b.

**How it showed.** A script ran `timeout 600 sh -c 'cat > new && mv new conf'` with its output redirected, and its client was ended halfway. A volume's file was replaced by half of the input.

**Cause.** The reader has a process group of its own, and outlives the command. `supervise` skips `hold_for_stragglers` in containers, where runc owns the pipe. This is what [TCL-4](TCL-4.md) left.

**Open.** No fix has been tried yet.

**Test.** `rhs-2-exec-cut-in-container.py` in `tests/known-bugs/moves` is expected to fail.
