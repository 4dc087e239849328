# FRE-5: a server that has just started lists a rebooted host's dead replica

**Found by** a model tester, with the promise checker on seed 254534. It was traced from the record, the logs and the code. Only the hello's delay was repeated on a cluster.

**How it shows.** A host rebooted while the servers had no quorum. The two servers that had seen it fall silent kept its dead replica withdrawn. The third started after the host's return, and listed it.
Then all three restarted, and both that were asked listed it. The host's hello was committed 12 s after the replica's death.

**Cause.** `Survey::silences` holds a returning host back only if the same server's last look had it absent. A peer says only that it hears the host now. So to a new server, the reboot looks like an agent's quick restart, which must keep its endpoints.

**Why the hello was late.** A rebooted agent [may be a copy](BOP-13.md), so a leader holds its hello until it has missed the registered agent for 2.2 s. Each leader counted that from its own election.
So the first 1.9 s of quorum were too short, and the 2.4 s after the second election were that wait.

Seed 445749 showed it again. The server that had seen the host go down led for 1.5 s, and all servers were then killed. The hello was committed 3.9 s after the next election.
The last 1.7 s of that were probably spent behind a paused relay, since the commit came as the pause ended. The record does not say which relay the host had.

**Narrowed.** A new leader now counts what it heard as a follower. It must have found the silence to be the host's own, and since then have heard only the new agent, without a gap.
Such a server has already withdrawn the host's replicas, and would have taken the hello if it had led all along. Any other new leader waits as before.

We repeated the wait on real processes, with debug builds on a crowded machine. The leader and one other server were killed, and a host's agent was away for 3.2 s and came back as after a reboot.
The servers returned 3 s later. The builds took turns. These are the seconds from the servers' first answer to the hello's commit:

| Who led | Before | After |
|---|---|---|
| The follower that had stayed up | 2.28, 2.38, 2.42, 3.33, 2.39 | 0.24, 0.04, 0.08, 0.12, 0.07 |
| A server that had just started | 2.49 | 2.47 |
| The same, after all three had restarted | 2.46 | 2.60, 3.35, 2.56 |

A first set-up left the same server up each time, most likely the leader, and showed no clear difference: 0.06 to 0.97 s before, and 0.04 to 0.86 s after, or 2.45 s when another was elected.
One run of it with all three restarted gave no result, during a load average of several hundred. Its output was not kept. No run of the promise checker has followed.

**State.** Open, if the leader did not see the reboot or nothing can commit. A checker run can still fail on it. These fixes were weighed against the code and the record, and none was built:

| Fix | Why not |
|---|---|
| Each server withdraws the replicas that an uncommitted hello does not name | A copy of a running host sends the same hello as a rebooted one. A server that has just started may hear the copy first, and would withdraw healthy replicas. Nor does it help before the first hello arrives: in seed 445749 a server listed the replica 0.6 s after its start, before it showed any host's measurements |
| The same, if the hello has the registered address or the same folder | A copy of a whole disk has the same folder, and in a network of its own the same address |
| The same, after 2.2 s without the registered agent | That is when the leader commits it anyway. It would help only while nothing commits ([BRE-13](BRE-13.md)) |
| Peers pass on that a host came back with news | It is of no use when all servers restart, as in both runs |
| A server's first answers wait until it has heard every host, for at most 2.2 s | With the third fix it would cover both runs. It would also hold up all discovery after each restart of all servers, and it rests on silence |
| Holding back every new agent at a server's first look | It withdraws healthy replicas after an agent's quick restart |

[FRE-4](FRE-4.md) has another cause, and falls to none of these.

**Wrong guess.** That the hello is proof of the replicas' death. It proves only that the machine which sent it does not run them.

**Tests.** `a_server_that_starts_after_a_hosts_reboot_does_not_list_its_dead_replica`, in `crates/core/planner/tests/decisions/silence.rs`, is expected to fail. `crates/core/feed/tests/feed/reboots.rs` has the leader's wait.
