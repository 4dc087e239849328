# TOP-2: the upgrade evicted a service with secrets from a host without root

**Found by** a model tester, at c6735949.

**How it showed.** Two seconds after the upgrade from 0.3.0, a best-effort service was evicted because its host "lacks a required label".

**Cause.** The rule of [K40](K40.md) was applied to replicas that already ran, as well as to new ones.

**Fix.** The conversion notes the last task of format 3, and that rule does not move tasks up to it. Exempting every running task would have let a host that later loses root keep its secrets.

**Test.** `a_task_that_format_3_gave_secrets_on_a_host_without_root_stays_there`.

**Cost.** One number in the ledger. Those tasks' secrets stay as exposed as under 0.3.0 until the tasks are replaced.
