# K17: a capacity range can be wrong at both ends

**Found by** the capacity trials, before c88506b.

**How it showed.** The safe end was 7% too high in one trial. The high end was up to 11 times too high for workers that wait. A load test refused a rate that holds.

**Cause.** At light traffic, [workers that wait look like an event loop](../capacity-model.md), which has no such limit. The other two are put down to
[the machine's drift](../load-tests.md), and were not traced.

**Not fixed.** We read the model and changed nothing, and ran no trial. A lower high end would refuse event loops rates that they hold. A wider margin at the safe end would
lower estimates that are already too low in most trials. A promise that is accepted in between and then piles requests up now gets replicas, or is shown as
blocked ([PRO-8](PRO-8.md)).
