# RTH-2: a harmless job stayed frozen while newcomers broke windows

**Found by** a model tester, in the retest of [the curb](K20.md).

**How it showed.** Beside a stream of short harmful jobs, a harmless one was frozen for over 650 s. The manual allowed ten minutes.
`why` also said "no cap holds it back any more" while the floor held the job.

**Cause.** A bad window barred every job that had come back, and a bar lasted as long as the halt, which each newcomer renewed.
The suspects' hold, and the findings that the curb keeps from lapsing, had no end of their own either.

**Fix** (`harm/curb.rs`). No job is barred for a window in which a newcomer ran, and a bar ends when a job that was barred with it leaves.
Each stop, hold and finding counts for ten minutes at most. A job is called restored only once the floor is off, and not during a reprieve.

**Test.** `a_stream_of_harmful_newcomers_holds_no_harmless_job_for_good` and `a_job_is_not_called_restored_while_the_floor_holds_it`, both seen to fail without the fix.
Over eight seeds the longest freeze was 501 to 1,029 s before, and is 159 to 600 s. The ends of holds and findings have no test of their own.

**Cost.** A culprit that stays is tried again sooner where others come and go. The stream broke 45 windows of 1,800 on average before, and 44 after.

**Left.** Beside such a stream harmless jobs keep only about 0.18 of their work, against 0.09, and the promise still breaks ([K20](K20.md)).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
