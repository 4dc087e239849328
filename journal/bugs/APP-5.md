# APP-5: a `scale` ended the minute in which a version can fail

**Found by** a model tester. c88506b has it too.

**How it showed.** A version that died every 7 s stayed for good, and `rollback` returned to the same program.

**Cause.** The `scale` made it the last good version.

**Fix.** See [RDP-2](RDP-2.md).

**Test.** `bad_versions::a_scale_or_restart_just_after_a_rollout_keeps_the_way_back`.

**Wrong guesses.** The first fix kept the earlier program as the last good version for good, which caused RDP-2.
