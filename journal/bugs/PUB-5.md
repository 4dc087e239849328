# PUB-5: a task got a port that was in use on IPv6

**Found by** a model tester at c88506b, from public reports about other programs.

**How it showed.** Replicas that listen on both families never came up, and their version failed.

**Cause.** A port was tried on IPv4 alone.

**Fix.** It is tried on IPv6 too, where only "in use" counts, so a host without IPv6 works as before.

**Test.** `ports::tests::a_port_that_is_in_use_on_ipv6_alone_is_not_free`.

**Cost.** Two more sockets for each port that is given out.
