# YL-9: A replica's early answer closes the caller's connection unannounced

**Found by** a model tester, in release 0.6.0.

Flask under gunicorn answers 401 to a 300 kB upload without reading it, and says `Connection: close`. The keep-alive client then posts a small request.

The next POST failed 2 to 59 times in 100 with Python's `http.client`, and 0 to 2 in 300 with Go's. Straight to the replica, Go's client lost none of them.

**Cause.** `node/router/src/http.rs:216` strips the replica's `Connection: close`. The unread upload is then dropped, so hyper closes. A fix in `refusal` alone would miss this. This was read from the code.

**Open.**
