# YL-10: A removed team's program starts in the next team of that name, with its secrets

**Found by** a model tester, in release 0.6.0.

A team's first version waits for a job `migrate` that was never submitted. An admin removes the team's token, its secret and the team. A new tenant gets the name, sets a secret of the same name, and runs its own `migrate`.

The old tenant's program started, under the revoked token's name, and read the new tenant's secret.

**Cause.** The check of `TeamChange::Remove` (`core/ledger/src/teams.rs:187` to `201`) does not look at waiting versions. This was read from the code.

**Fix.** A version that waits is now a numbered version of its job, with the runs that it awaits. See [the essay](../versions-and-runs.md).
