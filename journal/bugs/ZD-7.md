# ZD-7: `apply` outlives SIGTERM

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** With three silent servers, `timeout 2 tailbound apply` took 23 s, and an invalid file took 22 s.

**Cause.** The report of a failed apply has the client's whole patience, and SIGTERM is caught meanwhile.

**Fix.** The note gets 2 s, and then waits in its file. No test of the project covers the time.
