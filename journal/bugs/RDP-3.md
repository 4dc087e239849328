# RDP-3: a neighbour's failing check stalled a rollout

**Found by** a model tester, in the fix for [APP-10](APP-10.md). It was never released.

**How it showed.** Beside a best-effort task with a patient check, a healthy rollout took over 120 s.

**Cause.** One time was given for the whole host.

**Fix.** The digest gives it for each such task.

**Test.** `digests_tell_for_how_long_an_exit_may_have_gone_unnoticed`. It fails without the fix.

**Cost and limits.** A field in the wire format.
