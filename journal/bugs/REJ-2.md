# REJ-2: a server that was just back listed 1 of 4 endpoints

**Found by** a model-written checker, once.

**How it showed.** To repeat it, cut a follower off from its peers' Raft port, restart the agents of three of a job's four hosts in turn, and heal the cut.
In 3 of 3 rounds the follower's first answers had one endpoint, and the leader's had four.

**Cause.** An answer joined a ledger that a quorum had just confirmed to withdrawals that had been worked out on the stale one. There the new agents had not reported, so
[CHK-6](CHK-6.md)'s rule still kept their hosts absent. Only a server's very first answer waited for a new look and for its peers' word.

Reading found a second way, which a model tester found too (END-1). When a server stops hearing every host, or hears them again, they go or return one at a time. The last to go, or the first to return, counted as a working
replica. If one was proven to carry the promised rate, the others were withdrawn for up to a second.

**Fix.**
- A server notes how far its looks have kept step with the ledger's clock. If a request's ledger is over 2 s beyond that, the server asks its peers and looks again, as it does after a start.
- A doubtful silence takes endpoints away only if some replica's host is neither late nor just back.

**Tests.** `a_server_that_was_away_lists_a_host_that_returned_meanwhile_in_its_first_answer` in `hosts/silence.rs`, `a_silence_of_all_takes_nothing_as_it_begins_or_ends` in the planner,
and `when_all_fall_silent_all_are_late_before_the_first_is_absent` in the feed. The first two fail without the fix; the third only checks an assumption of it.

**Cost.** The first answer after such an absence can take 0.4 s longer. A dead host whose silence may be a relay's stays listed for up to 5 s more while the job's other hosts return,
and for up to 10 minutes on a server that hears them only through its peers.

**Left.** A watch that is already waiting confirms no quorum. For the 3 s that it lasts on a server that is cut off, it goes by that server's own ledger.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
