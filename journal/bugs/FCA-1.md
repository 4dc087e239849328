# FCA-1: the keeper's floor holds new tasks until they time out

**Found by** a model tester.

**How it showed.** While an agent is away, new batch tasks can stay frozen until a short `timeout` fails them.

**Cause.** The keeper throttles in the agent's place, and a `timeout` includes throttled time. Release 0.3.0 did not freeze these tasks.

**Open,** with no expected failure. There was no time to try a fix.
