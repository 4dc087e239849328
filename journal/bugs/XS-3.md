# XS-3: a follower on a short disk never caught up

**Found by** a model tester.

**How it showed.** After 90 s of being cut off, it copied until its disk was full, and kept 131 MiB that the others had deleted.

**Cause.** Its saved manifest pinned the old files, and was replaced only once it had all of the new ones.

**Fix.** A copy that fails to be stored releases the saved manifest, if that pins any garbage.

**Test.** `a_server_that_fell_behind_catches_up_on_a_disk_with_room_for_the_history_alone` in `node/historian`.

**Cost.** Until it has caught up, a restore on that server lacks what it has not copied.
