# XC-11: a bad version that was put back after a failed fix stayed for good

**Found by** a model tester, in release 0.6.0.

**How it showed.** Programs 2 and 3 were both bad. Program 2 came back and kept failing, though the manual says that its trial goes on.

**Cause.** `end_earlier_trials` closed every earlier trial, so that one outage could not undo several versions.

**Fix.** That rule ends with cluster version 4. See [one verdict](../one-verdict.md).

**Tests.** `verdicts::a_version_that_is_put_back_after_a_failed_fix_is_still_on_trial`. The second half of `trials::with_no_control_a_trial_goes_back_past_unproved_versions_only` asserted the old rule, and now asserts that a proved version stays.

**Cost.** For a job with no control, a long outage that Tailbound cannot see undoes each version that is still on trial.
