# history-trial-2: an absent server's old history was never imported

**Found by** the model that made [the trial of the history](../history-trial.md).

**How it showed.** The only server with a `history.redb` was down for 20 s, and the history began empty for good. `cluster remove` also took a silent server for one with a copy.

**Cause.** The import had one chance, and waited for a timer.

**Fix.** The import can run at any time. `cluster remove` counts only a server that says it has a file, or that it is of release 0.5. It also refuses a running server whose history is still owed. See [the essay](../late-imports-and-short-disks.md).

**Test.** `an_absent_servers_history_is_imported_when_it_returns_and_stays_on_its_disk` and `a_server_says_what_history_it_has_and_a_silent_one_says_nothing` in `node/historian`. No test runs the refusal itself, which needs a server of 0.5 or disks that stay full.
