# A surge or a sick host during a rollout

**The problem.** A service was scaled, and its replicas left sick hosts, only while no rollout or move was under way. A stop-first rollout can take minutes, and a canary hours.

**What makes it hard.** During a rollout, late requests may be the new version's fault. Adding replicas of a slow version would hide that and use up room.

**Options**, tried on the planner's model: ten replicas, a stop-first rollout, and traffic that rises from 180 to 500 requests a second.

| Option | Late seconds | Why not |
|---|--:|---|
| Run the ordinary autoscaler when most old replicas are in breach | not run | It judges by the new version's profile, which is a guess, and it counts only the new replicas' traffic |
| Count old and new replicas, against the rate that the last good version has held | 36 | The autoscaler waits until its newest replica has shared the traffic for 4 s. In a rollout, some replica is always newer than that |
| The same, leaving out replicas that are younger than 4 s | 8 or fewer | Chosen |

Leaving replicas out understates the traffic, so a step can be too small but not too large. A slow version at the usual traffic adds no replica, since the rate is one that has held.

**A related mistake.** A replica that was still clearing a surge's queue was compared with the replicas that had just come to relieve it. They were well, so its host was called slow and it was moved.
A peer now counts only once it has been measured for as many windows as slowness takes to show.
