# CI-12: a joining server listed no members, and a local cluster wiped its founder

**Found by** a model, which ran the cluster tests with random stalls around system calls. Two of 658 tests gave up in `Cluster::start`. One said that server-1 had lost its data.

**Cause.** A replica learned its members from Raft's metrics, on a task of its own. A newcomer could apply the leader's state, and answer a read, before that task ran.
With no members, the check for a forming cluster stood aside, so `/v1/cluster` succeeded and listed nobody. The local cluster takes a server that is not listed for a removed one, and wipes it.
The failed starts kept no logs, so this chain was read from the code. Its first link was shown: with stalls, a newcomer had the state and no members in 6 of 10 runs, and in none of 20 after the fix.

**Fix.** The state machine publishes its membership before its state, and a replica's members are the later of that and Raft's. The exception for a server with no members is gone.
A start that gives up now prints its nodes' logs.

**Test.** `it_knows_of_the_members_that_it_has_applied_before_raft_reports_them`. Our first test raced a real join, and without stalls it never failed on the old code.

**Cost.** Listing the members copies one more small map.
