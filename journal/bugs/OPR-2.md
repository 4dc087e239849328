# OPR-2: a leader that no relay could reach kept the lead

**Found by** a model tester. c88506b has it too.

**How it showed.** For 120 s a dead host's replica was not replaced and every new job was refused, while both followers heard all hosts.

**Cause.** A leader handed over only for its disk, its removal or SIGTERM.

**Fix.** It also does when it has heard no host for 5 s and a peer hears some. Among equal heirs it picks by chance.

**Test.** `a_replica_is_deaf_only_if_it_hears_no_host_and_a_peer_hears_some` tests the rule. Only the finder's script tests the hand-over.

**Cost and limits.** A leader that hears even one host stays.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
