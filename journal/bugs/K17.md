# K17: a capacity range can be wrong at both ends

**Found by** the capacity trials, before c88506b.

**How it showed.** The safe end was 7% too high in one trial. The high end was up to 11 times too high for workers that wait. A load test refused a rate that holds.

**Cause.** At light traffic, [workers that wait look like an event loop](../capacity-model.md), which has no such limit. The other two are put down to
[the machine's drift](../load-tests.md), and were not traced.

**Not fixed.** We read the model and changed nothing, and ran no trial. A lower high end would refuse event loops rates that they hold. A wider margin at the safe end would
lower estimates that are already too low in most trials. A promise that is accepted in between and then piles requests up now gets replicas, or is shown as
blocked ([PRO-8](PRO-8.md)).

**A second look** ran the case, which `tests/known-bugs` now has: after 20 s at 20 requests a second, a worker that serves under 50 was promised 300. After one overload the same promise was refused.
The profile holds rates, CPU and a few quantiles, and a single thread with a long tail fits a queue as well as an event loop whose dependency varies. Telling them apart needs each request's time by how many were in progress when it came,
which no host measures. A promise is not called `holding` beyond the rate that is proven.

**Wording.** `capacity` and the dashboard say "can promise" only of the proven rate, and call the model's range an estimate.
