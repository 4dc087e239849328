# WEB-3: a slowed job was given no cause, and a lifted throttle seemed to stand

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

A batch job fell to 41% beside one of higher priority, and `why` said nothing. In another run the last event was a throttle that had ended.

## Cause

`why` spoke only of throttles. A second lift within 20 s was kept quiet as a repeat.

## Fix

`why` gives what a job gets and waits for, when the wait is notable, and who uses the most. Each throttle that was announced has its lift announced.

## Test

`a_job_that_is_short_of_cpu_is_told_who_has_it`, and `each_service_in_breach_is_said_to_be_protected_and_each_lift_is_told`.
