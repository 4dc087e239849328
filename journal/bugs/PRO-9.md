# PRO-9: a quiet night took a promise's CPU away

**Found by** a model tester, at c88506b.

**How it showed.** After 17 s of cheap health checks a service was cut from 0.74 cores to 0.25. The room was sold, and next day it read `holding` without its CPU.

**Cause.** A change of cost at one rate was applied to all higher ones, downwards too. A version that had once held was never checked for its room again.

**Fix.** Traffic that is well below both the promised rate and a measured one lowers no cost, not even that of its own rate. Sparing only the higher rates would not do:
the first real requests of the morning would look a hundred times dearer, and multiply them. A replica with a neighbour that has less than the promised rate surely takes makes the promise `at_risk`.

**Tests.** `needs::cheap_requests_by_night_take_no_cpu_from_the_day_and_the_morning_adds_none` and `a_promise_that_lacks_its_cpu_beside_a_neighbour_is_not_holding`, which both failed without the fix.
The tester's case passes.

**Cost.** A program that has become cheaper keeps its size until traffic nears the promised rate, or its own highest.
