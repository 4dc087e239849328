# APP-5: a `scale` ended the minute in which a version can fail

**Found by** a model tester. c88506b has it too.

**How it showed.** A version that died every 7 s stayed for good, and `rollback` returned to the same program.

**Cause.** The `scale` made it the last good version.

**Fix.** A change that leaves the program does not do that within the minute.

**Test.** `bad_versions::a_scale_just_after_a_rollout_keeps_the_way_back`. It fails without the fix. The finder's script now passes.

**Cost and limits.** A `rollback` after such a `scale` returns to the earlier program, with its number of replicas.
