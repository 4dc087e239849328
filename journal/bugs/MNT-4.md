# MNT-4: each change of leader started a dead host's 15 s again

**Found by** a model tester.

**How it showed.** While the servers were restarted in turn, a dead host's replica went unreplaced for 38 to 47 s, against 16 s.

**Cause.** A new leader counted from the start of its term, whatever it had heard as a follower.

**Fix.** A follower notes since when it has heard hosts and applied new entries without a gap of 3 s, and since when each host has been silent by its own fault, which a peer that hears it would deny.
As leader it counts from the later of the two. Every other host gets the whole wait, as before.

**Test.** `a_new_leader_counts_a_dead_hosts_silence_for_as_long_as_it_could_have_heard_it`, in the planner's `silence.rs`. Without the fix it takes 27 s and not 18.
Followers that were paused, cut off or alone in missing the host still take 27 s.

**What is left.** A server that has just started counts from then, so the wait still starts again if the lead goes to one. A peer's word could shorten that, but it does not say whether
the peer could hear throughout. An election of over 3 s also starts it again. The simulator's servers inherit nothing.
