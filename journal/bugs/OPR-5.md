# OPR-5: an upgrade sends a second SIGTERM to a task that is saving

**Found by** a model tester. c88506b does it at any restart.

**How it showed.** A program that quits at a second signal never saved.

**Cause.** That release's record does not say whether the signal was sent.

**Fix.** **None.** To assume that it was sent could kill a task that never got one. The changelog says to let stops finish first.

**Test.** None. The finder's script needs the earlier release.

**Cost and limits.** It can happen once, at the upgrade.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
