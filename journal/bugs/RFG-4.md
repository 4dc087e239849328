# RFG-4: after an agent's restart, a gRPC channel that stays open may not show a breach

**Found by** a model tester, in the fix of [FIG-5](FIG-5.md). **Not fixed.**

**How it showed.** With any `spans.exclude`, 300 of 600 calls took 400 ms. All 300 were unknown, so the promise was `unmeasured` and not `broken`, and nothing was throttled. Errors that end a call without a message are unknown with no filter too.

**Cause.** The path and the status refer to headers that the new agent has not seen, so a late call may be an excluded one.

**What was considered.** Counting a kind of call that is often in time would break a service whose excluded long polls are sometimes answered at once, which is FIG-5 again. Handing the tables to the next agent is not sound, as the packets in between may change them. A fix needs a tap that outlives the agent.

**Until then** the state is honest, and clients that reconnect cure it.
