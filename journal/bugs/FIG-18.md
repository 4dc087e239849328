# FIG-18: without TCP timestamps, a service's pause after 32 kB was not counted

**Found by** a model tester, at c88506b.

**How it showed.** 400 of 400 late replies counted as good.

**Cause.** With no timestamp to show when the client had acknowledged, the pause was the reader's.

**Fix.** The tap passes bare acknowledgements that have no options. A pause is the client's only if one of them ends it.

**Tests.** In the requests crate: `clocks::without_timestamps_a_pause_may_be_the_clients_only_if_its_acknowledgement_ends_it`. Seen to fail without the fix. The tester's case now gives: 400 of 400 late.

**Cost and limits.** Up to twice as many packets are copied for clients without timestamps.
