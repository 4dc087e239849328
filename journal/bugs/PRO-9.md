# PRO-9: a quiet night took a promise's CPU away

**Found by** a model tester, at c88506b.

**How it showed.** After 17 s of cheap health checks a service was cut from 0.74 cores to 0.25. The room was sold, and next day it read `holding` without its CPU.

**Cause.** A change of cost at one rate was applied to all higher ones, downwards too. A version that had once held was never checked for its room again.

**Fix.** Traffic that is well below both the promised rate and a measured one lowers no cost, not even that of its own rate. Sparing only the higher rates would not do:
the first real requests of the morning would look a hundred times dearer, and multiply them. A replica with a neighbour that has less than the promised rate surely takes makes the promise `at_risk`.

**Tests.** `needs::cheap_requests_by_night_take_no_cpu_from_the_day_and_the_morning_adds_none` and `a_promise_that_lacks_its_cpu_beside_a_neighbour_is_not_holding`, which both failed without the fix.
The tester's case passes.

**Cost.** A program that has become cheaper keeps its size until traffic nears the promised rate, or its own highest.

## After a deploy

**Found by** a model tester, as a lead: in one of four runs, a `holding` job shrank from 0.75 cores to 0.54.

**How it showed.** In the planner's tests, with uneven traffic by night, it shrank to 0.27.

**Cause.** There were two. A new version's costs are guesses, which follow every change of cost at a lower rate. A cost within the expected range was compared with the top of that range, so the same traffic
lowered the guesses again and again. And a day's figures counted for nothing against the night's if the program had still been warming at all. Which of them the tester met is not known.

**Fix.** A cost within the expected range lowers no other. Light traffic that is cheaper than that range gives no cost, also against figures that were nearly warm.
Ignoring all light traffic below the top of the range was tried, and hid a restart's dearer requests.

**Test.** `needs::a_deploy_at_nightfall_takes_no_cpu_from_the_day`, which failed without the fix.

**Cost and limits.** A program that gets much cheaper after its first 15 s keeps its size until traffic is back near its highest. Figures from those 15 s, or from a cost that was still halving,
give way to any warm traffic, health checks included.
