# FLT-4: a burst piled onto a host that a reserved task made hot

**Found by** a model tester, at c88506b.

**How it showed.** `plan` said that 23 small reserved replicas fit beside a task that used eight times its reservation. Of 60 such jobs, 38 were accepted.

**Cause.** The use of all reserved tasks was set against the sum of their reservations, so each new one hid as much of the excess.

**Fix.** A digest lists what each reserved task uses, and the excess is summed task by task. A load test on the host no longer hides it either.

**Tests.** `hot_hosts::new_reservations_do_not_hide_what_a_reserved_task_uses_beyond_its_own`, in a burst and slowly, which failed without the fix.
The tester's case passes.

**Cost.** A few bytes in each digest for each busy reserved task, in wire format 4.
