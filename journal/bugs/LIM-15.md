# LIM-15: a parked job got another call at each stop or start of the agent

**Found by** a model's review of the manual. It is what remained of [PRO-16](PRO-16.md).

**How it showed.** With the agent killed and restarted in a minute's breach, a sender that makes up for any wait kept 90%.

**Cause.** Parking was not handed over.

**Fix.** It is saved as an endless [debt](FLR-8.md). That sender keeps 18%.

**Test.** `no_later_holder_gives_a_parked_job_another_call`, seen to fail without the fix.

**Cost.** A job that the keeper parks for want of a known speed stays parked under the next agent, until the floor lifts.

**Left.** The first call still gets through ([FLR-4](FLR-4.md)). An agent that was only paused does not read what the keeper saved, so it allows one call of its own.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
