# FIG-10: a Redis connection that had once subscribed was never timed again

**Found by** a model tester, at c88506b.

**How it showed.** 40 late commands of 840 were missing.

**Cause.** A subscription or `CLIENT REPLY` ended the reading of the connection for good.

**Fix.** Subscriptions are followed in both versions of the protocol, and so are the three settings of `CLIENT REPLY`. Commands that subscribe are left out.

**Tests.** In the requests crate: `unknown::redis_is_followed_through_subscriptions_and_commands_without_replies`. Seen to fail without the fix. The tester's case now gives: 840 counted, 40 late.

**Cost and limits.** None.
