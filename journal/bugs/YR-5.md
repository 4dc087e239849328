# YR-5: `cluster remove` let the only copy of the history go

**Found by** a model tester.

**How it showed.** One of three servers had a full disk, and the other two were removed. Settled counts were gone.

**Cause.** The guard asked only whether the leader had had every file at some time since its start.

**Fix.** A running server is removed only once a majority of the other voters say that they have every committed file. Beside servers of 0.6, which cannot say, the leader must have them.
A server that has lacked a file for a second is `behind` again, unless its disk is the cause, which `cluster members` names.

**Test.** `a_server_may_leave_only_while_most_of_the_others_have_every_file` in `node/historian`, and the refusal in `a_leader_whose_disk_is_full_hands_over_and_copies_what_it_missed_once_it_has_room` in `peers/shown_history.rs`.

**Cost.** One round of questions for each removal. A server that is down can still always be removed.
