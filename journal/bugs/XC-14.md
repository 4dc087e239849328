# XC-14: an outage rolled a good version back, with no control

**Found by** a model tester, in release 0.6.0.

**How it showed.** Three replicas gave up 11 to 17 s into an outage, one after another. The version was rolled back, though the one before would have done the same.

**Cause.** A control was called only while most replicas were down at once. Other crashes fell through to the rule for jobs that cannot have one, as did a lone replica with no `ready` check.

**Fix.** Every case against a program that has rolled out goes to a control first. See [one verdict](../one-verdict.md).

**Tests.** `verdicts::an_outage_in_which_replicas_exit_one_after_another_fails_no_version`, and `one_replica_that_dies_at_once_fails_a_version_beside_a_sound_control`.

**Cost.** A bad version of this kind runs for one or two more lives.
