# APP-4: a restart that failed every request was called rolled out

**Found by** a model tester. c88506b has it too.

**How it showed.** A lone stop-first replica was restarted with a wrong secret, and `wait` succeeded.

**Cause.** The fix for [DEP-3](DEP-3.md) excused a restart from the promise altogether.

**Fix.** It is excused only until the deadline.

**Test.** `bad_versions::a_restart_that_fails_every_request_is_not_called_rolled_out`. It fails without the fix. The finder's script now passes.

**Cost and limits.** Undoing it is one more restart.
