# ADM-5: a server that had been removed and added again was shut out once it lost its certificate

**Found by** a model tester.

**Cause.** A server with no certificate signs its own. It dated that from the cluster's beginning, so the old revocation of its name covered it.

**Fix.** It dates it from the last committed entry in its log. A removed server's log ends before its revocation, so that one stays out.

**Test.** `a_server_under_a_name_that_was_once_removed_can_renew_a_lost_certificate`, which fails without the fix. The script passes.

**Cost.** Such a start checks the log twice.
