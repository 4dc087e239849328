# YL-1: a failed start showed a secret to every reader

**Found by** a model tester, at 5d7a47e3.

**How it showed.** With `command = ["myapp --password ${secret.PW}"]`, the value was in `status`, `why` and `events`.

**Cause.** The reason quoted the program after its secrets had been filled in, and only a task's output was masked. A `PATH` and runc's errors were quoted too.

**Fix.** Every reason from the keeper or runc is masked in `Residents::explain`, before the lifecycle hears it. runc escapes quotes and backslashes, so that form of each secret is masked as well, in logs too.

**Test.** `confinement::a_start_that_fails_shows_no_secret_of_its_command_or_its_path`.

**Left.** Events that 0.6.0 stored keep the value, so such a secret must be changed. If a secret is the path of the program itself, a reason may name a closed folder on that path.
