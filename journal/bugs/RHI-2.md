# RHI-2: idle seconds of the past were drawn with today's target

**Found by** a model tester, in the fix of [WEB-1](WEB-1.md).

**How it showed.** After a target was raised, the chart of an earlier period jumped between the old target and the new.

**Cause.** The history knows a second's targets only from its requests, and `/latency` gives a window without any the present ones.

**Fix.** Before the job's last change, the chart draws those only if the requests before that window had them too. A first try asked that of later windows as well, and WEB-1's test caught that it hid a new target until its first request.

**Test.** `idle_seconds_of_the_past_are_not_drawn_with_a_later_target` in `peers/dashboard/truth.rs`.

**The API** went on giving today's targets to those windows. It now gives none to a window without requests from before the job's present version. So a `scale` also takes them from earlier idle windows.
Keeping every version's targets in the history was not tried. The test is `history::seconds_without_requests_never_get_the_targets_of_a_later_version`.
