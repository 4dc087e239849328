# CK-15: the last hosts to return from a shared silence lost their endpoints

**Found by** the promise checker, on seed 55848.

**How it showed.** All relays were down for 10 s, and every list stayed whole. Half a second after the relays came back, all three servers listed one of a job's three healthy replicas.

**Cause.** A silence is a host's own only if under half of the fleet fell silent with it. The servers counted the hosts that were *still* silent. Hosts dial again at jittered times,
so once five of eight were back, the other three were "few", and were blamed for the whole 10 s at once. In a large cell, which takes many seconds to reconnect, that could have withdrawn nearly half of all endpoints.

**Wrong guess.** The violation is labelled with the fault `relays_down`, so it was first recorded as happening while they were down.

**Fix.** A host that fell silent with many remembers that until it is heard. It stands out only when none of the others has come back for the longest pause between two dials, 7.2 s.
Never blaming it would have been simpler, but a host that really died in the outage would then keep some endpoints for up to 10 minutes.

**Tests.** `the_last_hosts_to_return_from_a_shared_silence_are_not_blamed_for_it` in `crates/core/feed`, and the simulator's `recovery` scenario.
The simulator had missed it because it checked only that a list is not empty and has no dead replica.

**Cost.** A host that died during such an outage keeps its endpoints for about 7 s longer, unless routers fail on it.
