# FRE-5: a server that has just started lists a rebooted host's dead replica

**Found by** a model tester, with the promise checker on seed 254534. It was traced from the record, the logs and the code, and was not repeated on a cluster.

**How it shows.** A host rebooted while the servers had no quorum. The two servers that had seen it fall silent kept its dead replica withdrawn. The third started after the host's return, and listed it.
Then all three restarted, and both that were asked listed it. The host's hello was committed 12 s after the replica's death.

**Cause.** `Survey::silences` holds a returning host back only if the same server's last look had it absent. A peer says only that it hears the host now. So to a new server, the reboot looks like an agent's quick restart, which must keep its endpoints.
We did not trace why the hello was not committed in the first 1.9 s of quorum, and took 2.4 s after the second.

**State.** Open. A fix needs the followers to read which replicas an uncommitted hello names. Holding back every new agent at a server's first look would withdraw healthy replicas instead. Neither was tried.

**Test.** `a_server_that_starts_after_a_hosts_reboot_does_not_list_its_dead_replica`, in `crates/core/planner/tests/decisions/silence.rs`, is expected to fail.
