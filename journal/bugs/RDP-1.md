# RDP-1: a server's restart made all servers drop replicas behind a dead relay

**Found by** a model tester, in the fix for [LOAD-2](LOAD-2.md). It was never released.

**How it showed.** Even a job's only endpoint went, though it answered.

**Cause.** The restarted server guessed that a host which it had never heard was to blame, and its peers now took its word.

**Fix.** It guesses only if no peer knows the host, and drops the guess when one does.

**Test.** `a_replica_that_has_just_started_blames_no_host_that_its_peers_do_not`. It fails without the fix.

**Cost and limits.** None. A server that started after such a host was marked lost did not list its endpoints, at c88506b too. It now asks its peers about lost hosts: `a_lost_host_that_was_never_heard_is_in_doubt_only_on_a_peers_word`.
