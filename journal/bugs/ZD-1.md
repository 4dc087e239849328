# ZD-1: a drain takes the room that is held for a rollback

**Found by** a model tester, in changes made since release 0.6.0. That release has it too.

**How it showed.** A smaller version was on trial, and a drained replica fitted only in the room that it had freed. The drain took it. The version then failed, and could not be undone.

**Cause.** `without_held_room` exempts any owed replica of a blocked job. A drain's move is owed, and its first refusal blocks the job.

**Fix.** A job that only has to leave a draining host gets no held room.

**Test.** `ways_back::a_drain_gets_no_held_room_until_its_host_is_lost`.
