# FLK-3: a server that woke from a pause could still leave a returned host out of its first answer

**Found by** a model, which ran the tests again and again on busy CPUs.

**How it showed.** `silence::a_server_that_was_away_lists_a_host_that_returned_meanwhile_in_its_first_answer` failed once in the whole suite, with 2 of 3 endpoints,
and in 3 of 200 runs of 40 at once on 8 CPUs.

**Cause.** In the product. [REJ-2](REJ-2.md) has a server ask its peers if its ledger has jumped by over 2 s since its last look. But a server that wakes may catch up in several short steps, with a look
between them. Then it saw no jump, and answered by what it had heard before the pause. A trace showed this in one of the three runs.

**Fix.** Over 2 s between two looks, by the server's own clock, counts as such a jump.

**Test.** `a_server_that_was_paused_has_not_followed_however_little_its_ledger_has_moved` in the server. It fails without the fix.

**Cost.** None beyond REJ-2's.

**Later.** In the other two runs the server did ask, but was so starved that no peer's answer came within 0.4 s, and it went by what it knew. It now asks until most servers have answered, or until it has itself
listened for as long as a working host can be silent, 2.2 s. `a_server_whose_peers_are_slow_to_answer_does_not_go_by_what_it_knew` covers it.
