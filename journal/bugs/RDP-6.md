# RDP-6: a `restart` in the first minute ended the way back

**Found by** a model tester, in the fix for [APP-5](APP-5.md). It was never released.

**How it showed.** A version that died every 7 s was rolled back to itself.

**Cause.** Programs were compared by revision, and a restart makes a new one.

**Fix.** That of [RDP-2](RDP-2.md), which compares templates.

**Test.** `bad_versions::a_scale_or_restart_just_after_a_rollout_keeps_the_way_back`. It fails without the fix.

**Cost and limits.** None.
