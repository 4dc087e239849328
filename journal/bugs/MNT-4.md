# MNT-4: each change of leader started a dead host's 15 s again

**Found by** a model tester.

**How it showed.** While the servers were restarted in turn, a dead host's replica went unreplaced for 38 to 47 s, against 16 s.

**Cause.** A new leader counted from the start of its term, whatever it had heard as a follower.

**Tried, and undone.** A follower noted since when each host had been silent by its own fault, and as leader counted from then. The replica was replaced after 18 s.
But a follower can come to that verdict with no peer's answer, and then gave up a healthy host: [RRE-1](RRE-1.md). That is worse than the delay.

**Fix.** The leader logs since when it has missed a host, so only leaders' hearing counts. A new leader counts from then if it too finds the silence the host's own.
An outage, or a time in which no host was heard, voids the note. See [the reconciler](../reconciler.md).

**Tests.** `recovery::new_leaders_do_not_restart_a_dead_hosts_wait_unless_they_may_be_deaf_themselves`, `a_time_in_which_no_host_was_heard_voids_the_wait_that_was_logged`, and the simulator's recovery scenario.
