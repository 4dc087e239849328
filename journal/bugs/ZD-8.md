# ZD-8: the command of 0.6.0 cannot read `history` while a version waits

**Found by** a model tester, in changes made since release 0.6.0. That release does not have it.

**How it showed.** It said that no server could answer.

**Cause.** `waiting` is a new value of a version's `state`.

Open.
