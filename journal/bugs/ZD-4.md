# ZD-4: a slow stop-first successor fails the wait of a drain

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** A service with no `warmup` took 135 s to start. Its successor was killed at 60 s, the wait exited with 4, and the service was down for 200 s.

**Cause.** The fix of DEP-6 moves a successor that is merely late, and the command's patience ends before the second start does.

**Fix.** Half of it. The wait bears a blocked drain for five minutes, as it does a rollout. A late successor is still begun again elsewhere, once.

**Test.** `a_drain_is_stuck_once_it_has_been_blocked_for_five_minutes_with_no_progress`.
