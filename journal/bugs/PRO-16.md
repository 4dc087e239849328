# PRO-16: a paced job that catches up in one call kept all of its rate under the floor

**Found by** a model tester.

**How it showed.** A sender of 200 kB a second kept 102% through a minute's breach, in lumps of 2 MB every 10 s.

**Cause.** Debt past 10 s was forgiven, and by then the job had 10 s of work to catch up on.

**Fix.** A job that overdraws by more than that, straight after a wait of 3 s or more, stays frozen until the floor is lifted. One that computes and then
writes a lump is not such a job, and goes on.

**What would not do.** Not forgiving the debt, as was suggested. Such a job has done all of its work at the moment of each thaw, however long the waits become.

**Test.** `one_that_makes_up_for_any_wait_in_one_call_stays_frozen_until_the_floor_lifts`, seen to fail without the fix.

**Cost.** Such a job gets nothing for as long as a breach lasts. It takes one lump to recognise it, and that is not handed over between agent and keeper.
