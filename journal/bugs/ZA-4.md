# ZA-4: a wait for a command's output outlived its token

**Found by** a model tester, at 743731aa.

**How it showed.** `POST …/exec/output` answered with what was written 1.4 s after the revocation. The wait lasts 2 s at most. Release 0.6.0 does the same.

**Cause.** The token is checked again only if the query has `wait` or `tag`.

**Fix.** The token of every read is checked again once its answer is ready, and not only that of a long poll.

**Test.** `revocation::a_long_poll_tells_nothing_from_after_its_token_was_revoked` covers that one check. None uses `exec`.
