# RFL-2: a job's first burst under an agent can bring it over half

**Found by** a model tester, who tried to break the fix of [PCD-1](PCD-1.md). It is what remains of that bug, and is open.

**How it showed.** A sender that catches up at 1.3 times its rate, and then lets out 2 s at once, kept 69 to 74% of 5 s and 50 to 55% of 8 s. It does so once for each start of the agent.

**Cause.** A job is charged more only once it has been seen to burst, and that is not handed over.

**Tried.** Two ways of leaving room for a burst from every job, both in PCD-1's record. Each took jobs that run flat out below the quarter that they are meant to keep.

**Eased.** Every job that moves bytes now [waits 10 s](FLR-1.md) when the floor starts, so its share since the breach began stays under half. The 5 s around the burst still hold 74% on the model.
No share can fix that: a burst of 2 s is 40% of 5 s, and until it comes the job cannot be told from a sender that runs flat out, which must keep 25%.

**Test.** `so_is_one_that_does_so_before_it_was_ever_seen_to_burst`, on the model, which is expected to fail.
