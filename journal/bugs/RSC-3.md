# RSC-3: one task could take all of best-effort work's process ids

**Found by** a model tester, in the fix of [PRO-19](PRO-19.md). It was never released.

**How it showed.** Beside one runaway task, a service without a promise failed every request, with half of the machine's ids free.

**Cause.** Where `pid_max` is 32,768, the class's limit is below the default `max_processes`.

**Fix.** A best-effort task's own limit is at most three quarters of the class's.

**Test.** `crowds::together_they_may_have_half_of_the_machines_process_ids_at_most`. It fails on the program before the fix.

**Cost.** On such a host a best-effort task has about 12,000 threads at most. Two runaway tasks can still fill the class.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
