# SHP-8: `exec` passed cut input off as whole

**Found by** a model tester, on a running cluster.

**How it showed.** The agent was stopped or killed, or the client died, during `exec JOB -- sh -c 'cat > new && mv new file'`. Half of the input replaced the file.

**Cause.** The agent's end of the pipe closed before the command was killed, so the command saw an ordinary end of file.

**Fix.** The helper that kills the command also holds the pipe open, until the agent signals that all input has been written. Killing first would not cover an agent's crash.

**Test.** `input_that_is_cut_short_never_looks_whole`.
