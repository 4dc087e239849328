# FCL-11: `exec --json` exited with 0 though its output was lost

**Found by** a model tester, in 0.5.0.

**How it showed.** `exec --json > /dev/full` exited with 0, not 5.

**Cause.** `exec` returns its command's code, and so was the one client command that did not end in `conclude`, which reports lost output.

**Fix.** It ends there if output was lost.

**Test.** `json_that_cannot_be_written_is_no_success` in `tailbound/tests/hosts/exec.rs`.

**Cost.** None.
