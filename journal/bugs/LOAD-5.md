# LOAD-5: a dead lower relay was blamed on its hosts

**Found by** a model tester. c88506b has it too.

**How it showed.** Their healthy replicas were withdrawn within 2 s, and a job's only one at 15 s.

**Cause.** A server knew only the top relay's link, which outlived the hosts.

**Fix.** A lower relay sends a sign of life, and marks its hosts' messages. A host is judged by its own relay.

**Test.** `a_host_is_not_blamed_for_its_lower_relay_though_the_top_one_lives`. It fails without the fix. The finder's script now passes.

**Cost and limits.** Four small messages a second from each lower relay.
