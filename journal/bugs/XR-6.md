# XR-6: an inquiry that ended with no verdict counted as a pass

**Found by** a model tester, in release 0.6.0.

**How it showed.** At 5 requests a second, an agent paused for 5 s after the inquiry's first minute. The old replicas stopped, and `wait` exited with 0. Chance did the same in 3 of about 45 inquiries.

**Cause.** Every end of an inquiry but a conviction released the old replicas.

**Fix.** An inquiry that is cut short or blurred begins again, and holds the old replicas and the wait. After five attempts with no verdict the rollout fails. See [one verdict](../one-verdict.md).

**Tests.** `hearings::an_inquiry_that_is_cut_short_or_blurred_passes_no_version_that_breaks_its_caller` and `after_a_callers_trouble_a_version_passes_only_if_some_requests_go_well`.

**Cost.** A good version fails after about 8 minutes if its caller does worse and then gets next to no requests.
