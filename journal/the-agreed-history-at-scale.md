# The agreed history at 50,000 hosts

**Question for separate machines.** With [the agreed history](agreed-history.md), does a cell of 50,000 hosts keep every window exact, and its servers' memory and disk flat,
through deploys and five faults? [The last hour](an-hour-at-fifty-thousand.md) did not. And how long do admissions, a change of endpoints and the move from a paused relay take?

One machine can load the servers, but its hosts have no connections and its lower relays are not real, so it cannot kill or pause a relay. The hosts and their relays need about 25 cores by themselves.
The run so uses the last hour's layout, which is the smallest that has been steady: three servers of 8 cores, three top relays of 4, twelve machines of 8 for the hosts and their relays, and one of 4 for the clients. That is 136 cores.
