# WEB-1: late requests vanished from a chart after the target changed

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

After a target went from 20 to 60 ms, the day's view said that none of 15,434 requests was late, where `report` had 218. The newest target was drawn over the whole period.

## Cause

A window lists only the targets that held throughout it, and the page read an empty list as no misses. The last ten seconds' figure had a like mistake: it took the larger of the two targets' counts, and not their sum.

## Fix

`Summary::missed` judges each request by the promise of its own time, and windows give it as `missed`. The chart draws each window's own target.

## Test

`each_request_is_missed_by_the_promise_of_its_own_time`, and `a_breach_on_two_hosts_stays_in_view_after_its_target_is_raised` in `peers/dashboard/truth.rs`.

## State

Fixed. A merged window did not say which targets held together. Take requests of 10, 30 and 70 ms under each of two promises.
With p99 under 20 ms and p99.9 under 60, and then p90 under 20 and p95 under 60, four miss. With both 20 ms targets first and both 60 ms targets after, three miss. The two gave the same `Summary`, so it now has a field for the requests that missed any target. Windows from before 0.6.0 keep the lower bound.

Adding up any two targets whose counts make the whole was rejected. Requests with unknown times could then be counted twice under a promise that never changed.

The test is `misses_add_up_when_a_promise_with_several_targets_changes_its_quantiles`.
