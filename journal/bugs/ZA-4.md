# ZA-4: a wait for a command's output outlived its token

**Found by** a model tester, at 743731aa.

**How it showed.** `POST …/exec/output` answered with what was written 1.4 s after the revocation. The wait lasts 2 s at most. Release 0.6.0 does the same.

**Cause.** The token is checked again only if the query has `wait` or `tag`.

Open.
