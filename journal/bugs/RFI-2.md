# RFI-2: refusals through a NAT rule were unseen, at a coverage of 1

**Found by** a model that retested the fix of [CON-10](CON-10.md).

**How it showed.** Port 80 led to a task that closed its listener for 10 s. 200 of 600 requests were refused, and Tailbound had 0 of 400, with none unknown.

**Cause.** The kernel drops its record of a connection whose only reply is a reset, so the agent could not ask where it had been sent.

**Fix.** A refusal at such a port is an unknown request of each task to which the port has led. It is not called a failure, since a rule may share the port among tasks and other programs.

**Test.** The last step of `tap::requests_that_a_rule_redirects_count_for_the_task_that_gets_them`, seen to fail without the fix.

**Cost and limits.** Tasks that share the port get each other's refusals as unknown, and so does a task whose rule was removed. A rule that has never had an accepted connection is not found,
and refusals at an address that is not this machine's are not counted.

**The rest** is [a limit, with its proof](../bounds-on-misses.md#what-no-host-can-settle).
