# YO-2: a host that lost root, and kept its key, was sent its tasks' secrets

**Found by** a model tester, at 5d7a47e3.

**How it showed.** An agent's folders were given to an ordinary user. Its replica started again with its secret, and another team's task read that.

**Cause.** Secrets were withheld only after a change of key. Otherwise the planner evicted the task later, and never one with volumes.

**Fix.** An assignment has no secrets, and stops the task, whenever its host lacks the permit that placement asks for.

**Test.** `a_host_that_loses_root_and_keeps_its_key_is_sent_no_secret_of_its_replica`.

**Left.** The secrets in a task folder that the operator hands to that user are that user's to read.
