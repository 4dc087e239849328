# CI-2: a removed server added itself back

**Found by** CI, when `a_server_that_is_truly_alone_is_not_unseated_by_one_that_it_removed` found no leader. A model traced it.

**How it showed.** A server was removed while it was joining, and was listed again 50 ms later. If the only voter then restarted, it waited for that server for good.

**Cause.** Only the joining server knew whether it might be added, and it said so until it had heard of its promotion. To the leader, a removed learner looked like a new one.

**Fix.** A removal is now an entry in the log, written before the membership changes, and snapshots keep each name's last removal. A server stores where the log ended when it
first passed the gate, and sends that with each request for a seat. The leader adds no server that has been removed since. A server that comes back with an empty folder
applies afresh, as the manual says. A server that only changes its address can no longer be added by that request either.

A model tester then found a gap. A member that starts empty during its own removal passes the gate after that entry, and got its seat back before its certificate was revoked.
So once the revocation is in force, the leader logs the removal again, and takes back any seat that was given meanwhile. The test is `a_server_that_has_applied_but_is_not_listed_yet_can_be_kept_out`.

**What did not suffice.**

- Telling a server of its promotion at once. That left the learner, and a lost answer.
- A note in the leader's memory. A new leader lacks it.
- Having a server stay out once it has been listed and dropped. A learner that is dropped for 15 s of silence would then erase its keys.
- The revocation that follows a removal. It is a later entry, and the request for a seat comes between the two.

**Tests.** `a_learner_that_is_removed_stays_out`, `a_learners_removal_outlasts_its_leader_and_the_log` and `a_learners_removal_outlasts_a_restart_of_the_only_voter`
each failed before the fix. `a_learner_that_was_dropped_for_its_silence_may_come_back` passes with and without it.

**Cost.** Two more commits for each removal, and about 30 bytes in the snapshot for each name that was ever removed. It is part of disk format 4 and wire format 5.

**Left.** If the leader dies between the revocation and that second entry, such a server keeps its seat, and a restarted server waits for it. A model tester showed this with slow syncs and a timed kill.
The leader should refuse the name from the first entry until the revocation. This has no test.

The first script for this bug is a race. It showed the bug in one of four runs with `--learner` before the fix, and in none of four after.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
