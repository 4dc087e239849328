# PUB-38: A timeout becomes the port

**Found by** a model tester, at 5d7a47e3.

**Trigger.** `PORT: 5000` and `command: serve --timeout-ms 5000`.

**Expected.** The timeout stays 5000.

**What happened.** `--timeout-ms ${PORT}`. The note on `PORT` does not say that the command changed.

**Cause,** from reading the code. `render.rs:95` replaces the number wherever it stands.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-38-timeout-becomes-port.py) is expected to fail.
