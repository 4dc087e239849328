# BRE-12: a version that failed every request was rolled out

**Found by** a model tester, at 273a428.

**How it showed.** The version passed its `ready` check and answered everything else with 500. Its requests came every 8 s, or its client left it out after five errors. `apply --wait` exited with 0.

**Cause.** A host counts a window without requests as good. Four of them proved a replica, whatever had come before.

**Fix.** Each server remembers a replica's bad windows until good ones with requests have followed (`measured/lapses.rs`). Until then the replica is not proven in a rollout, a drain or a move,
its reservation does not shrink, and it does not clear a slow host. An old version that fails every burst sets no bar.
A canary's hold and a promise's probation already counted only windows with requests, and a scale-down does not read the count of good windows.

**Tests.** The two `evidence::gaps_between_its_requests_*` tests in `crates/core/planner/tests/decisions`, seen to fail without the fix. Two tests beside them deploy idle and cold versions.
The rules for sizes and slow hosts have no test of their own.

**Cost and limits.** A version that has one bad window and then no request takes 60 s to roll out. If none of its requests succeeded, or most of several were late, it is rolled back.
A version whose first request comes after its rollout is not judged. A server that has just started knows of bad requests from the last 20 s only.

**Wrong guesses.** A digest's `work` looked like the place to count failures, but it can skip the last window of a burst. A first rule failed a version at its second bad burst, which a cold start can have.

**Expected failure.** `tests/known-bugs/moves/bre-12-late-traffic-fails-no-version.py` shows what is open.
