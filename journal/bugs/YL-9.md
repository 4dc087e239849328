# YL-9: A replica's early answer closes the caller's connection unannounced

**Found by** a model tester, at 5d7a47e3.

**Trigger.** Flask under gunicorn answers 401 to a 300 kB upload without reading it, and says `Connection: close`. The keep-alive client then posts a small request.

**Expected.** The proxy reads the rest of the upload, or says `Connection: close`.

**What happened.** The next POST failed 2 to 59 times in 100 with Python's `http.client`, and 0 to 2 in 300 with Go's. Straight to the replica, Go's client lost none of them.

**Runs.** 2 of 2 through a gateway and 2 of 2 through a router (`--router`), and the control passed.

**Cause,** from reading the code. `node/router/src/http.rs:216` strips the replica's `Connection: close`. The unread upload is then dropped, so hyper closes. A fix in `refusal` alone would miss this.

**Open.** [Its test](../../tests/known-bugs/moves/yl-9-early-answer-closes-the-connection-unannounced.py) is expected to fail.
