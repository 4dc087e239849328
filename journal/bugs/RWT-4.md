# RWT-4: naming the SDKs' default sampler makes long polls late

**Found by** a model tester, in the fix for [FIG-6](FIG-6.md).

**How it showed.** With `parentbased_always_on`, 40 untraced long polls of 400 requests counted as late.

**Cause.** That sampler drops a span whose caller was not sampled, so a missing span does not show that a request is a long poll.

**Fix.** **None.** To leave such requests out would bring FIG-6 back. The changelog says to exclude long polls by path.

**Test.** None.

**Cost and limits.** Such a promise is `broken` until they are excluded.
