# LED-3: an upgrade of one server at a time stalled, and suggested `--recover`

**Found by** a model tester, on the fixes that followed c88506b.

**Cause.** The wire format had changed, and the changelog did not say so yet. A server took a peer that refused its format for one that was gone.

**Fix.** The changelog has the step, and the server names the refusal.

**Test.** `a_member_that_refuses_to_talk_is_not_taken_for_gone`, in the consensus crate.

**Cost.** None.
