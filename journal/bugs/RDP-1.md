# RDP-1: a server's restart made all servers drop replicas behind a dead relay

**Found by** a model tester, in the fix for [LOAD-2](LOAD-2.md). It was never released.

**How it showed.** Even a job's only endpoint went, though it answered.

**Cause.** The restarted server guessed that a host which it had never heard was to blame, and its peers now took its word.

**Fix.** It guesses only if no peer knows the host, and drops the guess when one does.

**Test.** `a_replica_that_has_just_started_blames_no_host_that_its_peers_do_not`.

**Cost and limits.** **Partly fixed.** A server that starts after such a host was marked lost does not list its endpoints, as at c88506b.
