# XL-4: a shed surge read `holding`

**Found by** a model tester.

**How it showed.** A gateway refused 68% of 400 requests a second, and the promise, for 100, never read `over_rate`. The incident was blamed on a deploy.

**Cause.** The state took the hosts' rate, and left out what proxies refused.

**Fix.** The state adds the refused rate, and names it.

**Test.** `callers::a_surge_that_proxies_refuse_is_over_the_rate`.

**Left.** An incident's rate still omits refusals, so its cause can be wrong. That is history-trial-6: the history's spells do not hold them.
