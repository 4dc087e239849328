# LCI-2: the recovery fault run is short of CPU

**Found by** a full CI run on de72cd64, one of [the unlanded commits](../unlanded-fixes.md).

**How it showed.** In `the_promises_hold_through_surges_sick_hosts_and_a_lost_zone`, two promises did not hold again within 120 s. The run also broke `quotas` once and `guaranteed tasks` twice, which is not traced.

**Trace.** Four independent clusters slowed together, and their eight CPUs were 93% busy in a repeat. The test's own process took over two of them, since 24 witnesses each list every process of the machine ten times a second.
With three such runs side by side, 7fcc8b21 failed the same way. With one listing for each cluster, all three passed.

**Fixed.** One witness now scans for a whole cluster. The other two broken checks stay untraced.
