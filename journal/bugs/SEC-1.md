# SEC-1: an agent could not enrol with a token from a pipe

**Found by** a model tester, on the fix for [TSK-2](TSK-2.md), which caused it.

**How it showed.** With `--join-token-file /dev/stdin`, a new agent exited with "not a join token".

**Cause.** The look for a twin read the token, and the enrolment read it again.

**Fix.** The enrolment reads it once, and hands it to that check.

**Test.** `volume_safety::an_agent_that_enrols_afresh_with_a_token_from_a_pipe_adopts_its_replica`, which fails if the token is read twice.

**Cost.** None.
