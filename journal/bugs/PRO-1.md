# PRO-1: batch work stayed frozen while a service got no more requests

**Found by** a model tester.

**How it showed.** A quiet service had three late requests and then none. Every batch job on its host stayed frozen.

**Cause.** A freeze ended only on a sample that was well, an alarm or empty. A few requests with one miss among them were none of these.

**Fix.** Every freeze ends by the clock. Such a sample gets 1.5 s more to fill.

**Test.** `a_freeze_ends_whatever_few_requests_come_during_it`, seen to fail without the fix.

**Cost.** None.
