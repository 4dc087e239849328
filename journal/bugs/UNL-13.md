# UNL-13: servers that had all restarted waited for good for a dead relay

**Found by** a model that read the manual and the code.

**How it showed.** With their only relay dead, three servers on intact disks still answered 503 after 45 s. Two tests had been changed to revoke the relay first, which hid it.

**Cause.** Only relays and hosts could bear a disk out, and hosts speak only through relays.

**Fix.** Each server's machine is a witness too. See [the essay](../machines-as-witnesses.md), which also shows why the wait must stay if those machines have rebooted.

**Test.** `witnesses::servers_that_restart_on_their_own_disks_serve_though_their_only_relay_is_dead`, and the gate's `with_every_relay_and_host_silent_most_of_the_machines_must_remember_the_disk`. The two changed tests are as they were in 0.5.0. The test of old disks now expects refusals for 8 s, past the point at which memories count.
