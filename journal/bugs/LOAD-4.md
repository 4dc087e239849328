# LOAD-4: a deaf leader emptied its peers' lists of endpoints

**Found by** a model tester. c88506b has it too.

**How it showed.** Only the leader lost a host's relays. After 15 s both followers, which heard the host, listed no endpoint for its serving replica.

**Cause.** A lost host's endpoints were kept only by a server that missed the host itself.

**Fix.** A server that hears a lost host keeps those of its endpoints that are needed.

**Test.** `silence::a_server_that_hears_a_host_keeps_its_needed_endpoint_though_the_leader_gave_it_up`. It fails without the fix. The finder's script now passes.

**Cost and limits.** Each server looks at every host ten times a second.
