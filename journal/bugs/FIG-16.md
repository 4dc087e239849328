# FIG-16: Redis errors that blame the caller counted as failures

**Found by** a model tester, at c88506b.

**How it showed.** 120 of 120 such errors, as for a missing key, made a service `broken`.

**Cause.** Thirteen errors were listed as the caller's, and all others were the service's.

**Fix.** Both sides have a list, of codes and of the words that follow `ERR`. An error in neither is unknown. Listing only the service's would have called a new one good.

**Tests.** In the requests crate: `unknown::redis_errors_are_the_callers_or_the_services_or_unknown`. Seen to fail without the fix. The tester's case now gives: 0 of 120 failed.

**Cost and limits.** A script's or a module's own errors are unknown, and lower the coverage.
