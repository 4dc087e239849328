# history-trial-4: a server that could not write the history was shown as `up`

**Found by** the model that made [the trial of the history](../history-trial.md).

**How it showed.** `cluster members` said `up` while `doctor` failed.

**Cause.** The command did not look at `history_unwritten`.

**Fix.** It shows that in place of `up`. Its exit code stays 0, since the server votes and serves: see [VLI-4](VLI-4.md).

**Test.** `doctor_fails_for_as_long_as_the_history_has_no_room` in `peers/shown_history.rs`.
