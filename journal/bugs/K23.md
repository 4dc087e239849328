# K23: services that declare too little are all admitted, and can hurt one that holds

**Found by** the packing trials, before c88506b.

**How it showed.** Fourteen idle services were admitted where eight fit. In three runs of five, the last service to have been `holding` was late for the first 6 to 8 s of
the overload. Load-tested packings broke in three runs of seven, and were given more headroom.

**Cause.** Of the first, that [nothing tells such services apart](../too-many-admitted.md) until a request comes. Of the second, by the code: a task that had outrun its
declared size owed up to 2 s of CPU, and kept that debt when it was resized. At its new size it repays an eighth of a second each second, so it had an eighth of its weight
for up to 16 s after it was shown as `holding`.

**Fix.** A reservation that grows clears the debt.

**Tests.** `weight::a_service_that_has_grown_to_its_size_has_its_whole_weight_at_once`, which failed without the fix.

**Cost.** None.

**Still open.** Too many idle services are still admitted. The packing trials were not run again, so it is not shown that the debt was the whole cause of the late seconds,
and the cause of the broken load-tested packings is still unknown.

A second look found no way round the argument above, and changed nothing. `tests/known-bugs` has the case.
