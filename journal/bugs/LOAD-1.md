# LOAD-1: a paused server listed a dead host again, at every server

**Found by** a model tester, in changes made since c88506b. It was never released.

**How it showed.** On resuming it read the host's old messages as news, and told its peers.

**Cause.** A host counted as heard when its message was read.

**Fix.** A message counts as no newer than 1.2 s after the last of the server's own beacons that came back through that relay. A relay drops what it had queued for a server that fell silent.

**Test.** `what_waited_for_a_paused_replica_revives_no_host`. It fails without the fix. The finder's script now passes.

**Cost and limits.** Behind a link with a round trip of over 2 s, hosts' silence counts as doubtful, and endpoints that a promise can spare are withdrawn. At first it counted as their own, which a tester noticed: `a_host_is_not_blamed_for_a_slow_link_to_its_relay`.
